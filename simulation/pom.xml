<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stratagraph</groupId>
    <artifactId>stratagraph-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>stratagraph-simulation</artifactId>
  <description>Deterministic implementations of the runtime interfaces, for tests.</description>

  <dependencies>
    <dependency>
      <groupId>io.stratagraph</groupId>
      <artifactId>stratagraph-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
