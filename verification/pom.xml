<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stratagraph</groupId>
    <artifactId>stratagraph-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>stratagraph-verification</artifactId>
  <description>Simulator, fault runner, history checker and tests on a running cluster.</description>

  <properties>
    <boundary.any>io.stratagraph:*</boundary.any>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.stratagraph</groupId>
      <artifactId>stratagraph-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.stratagraph</groupId>
      <artifactId>stratagraph-simulation</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.tinkerpop</groupId>
      <artifactId>tinkergraph-gremlin</artifactId>
    </dependency>
  </dependencies>
</project>
