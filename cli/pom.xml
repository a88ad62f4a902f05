<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stratagraph</groupId>
    <artifactId>stratagraph-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>stratagraph-cli</artifactId>
  <description>Commands, the local cluster launcher and the loader.</description>

  <properties>
    <boundary.runtime>io.stratagraph:stratagraph-runtime</boundary.runtime>
    <boundary.protocol>io.stratagraph:stratagraph-protocol</boundary.protocol>
    <boundary.raft>io.stratagraph:stratagraph-raft</boundary.raft>
    <boundary.storage>io.stratagraph:stratagraph-storage</boundary.storage>
    <boundary.index>io.stratagraph:stratagraph-index</boundary.index>
    <boundary.front>io.stratagraph:stratagraph-front</boundary.front>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.stratagraph</groupId>
      <artifactId>stratagraph-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.stratagraph</groupId>
      <artifactId>stratagraph-index</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.stratagraph</groupId>
      <artifactId>stratagraph-front</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
  </dependencies>
</project>
