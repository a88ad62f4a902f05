<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stratagraph</groupId>
    <artifactId>stratagraph-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>stratagraph-cli</artifactId>
  <description>Commands and the local cluster launcher.</description>

  <dependencies>
    <dependency>
      <groupId>io.stratagraph</groupId>
      <artifactId>stratagraph-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.stratagraph</groupId>
      <artifactId>stratagraph-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
