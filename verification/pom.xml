<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stratagraph</groupId>
    <artifactId>stratagraph-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>stratagraph-verification</artifactId>
  <description>Simulator, fault runner, history checker and tests on a running cluster.</description>

  <properties>
    <!-- A local cluster derives its lanes, loops and threads from the launcher's core count, which is thus equal on every host. -->
    <test.processorOptions>-XX:ActiveProcessorCount=32 -XX:ParallelGCThreads=4 -XX:CICompilerCount=3 -Dcluster.coresPerFork=${coresPerFork}</test.processorOptions>
    <!-- 0 pins no fork. Maven's own JVM also opens a launcher session, so only the forks get the system property. -->
    <coresPerFork>0</coresPerFork>
  </properties>

  <dependencyManagement>
    <!-- Cucumber declares these as version ranges, which Maven would resolve anew in every build. -->
    <dependencies>
      <dependency>
        <groupId>io.cucumber</groupId>
        <artifactId>messages</artifactId>
        <version>27.2.0</version>
      </dependency>
      <dependency>
        <groupId>io.cucumber</groupId>
        <artifactId>query</artifactId>
        <version>13.6.0</version>
      </dependency>
    </dependencies>
  </dependencyManagement>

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
    <dependency>
      <groupId>org.apache.tinkerpop</groupId>
      <artifactId>gremlin-test</artifactId>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>io.cucumber</groupId>
          <artifactId>cucumber-guice</artifactId>
        </exclusion>
        <exclusion>
          <groupId>org.apache.kerby</groupId>
          <artifactId>*</artifactId>
        </exclusion>
        <exclusion>
          <groupId>ch.qos.logback</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.stratagraph</groupId>
      <artifactId>stratagraph-kafka</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit-pioneer</groupId>
      <artifactId>junit-pioneer</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-launcher</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <execution>
            <id>default-test</id>
            <configuration>
              <groups>!large</groups>
              <environmentVariables>
                <!-- For nodes that live under a minute, the optimizing compiler doubles the CPU time, and starves other tests. -->
                <STRATAGRAPH_NODE_JAVA_OPTIONS>-XX:TieredStopAtLevel=1 -XX:ParallelGCThreads=4</STRATAGRAPH_NODE_JAVA_OPTIONS>
              </environmentVariables>
            </configuration>
          </execution>
          <execution>
            <!-- Nodes need the optimizing compiler for the largest inputs and the longest queries. -->
            <id>large-inputs</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <groups>large</groups>
              <environmentVariables>
                <STRATAGRAPH_NODE_JAVA_OPTIONS>-XX:ParallelGCThreads=4 -XX:CICompilerCount=2</STRATAGRAPH_NODE_JAVA_OPTIONS>
              </environmentVariables>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <!-- The examples also run on the previous Java driver, in a process of their own. -->
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
        <executions>
          <execution>
            <phase>process-test-resources</phase>
            <goals>
              <goal>copy</goal>
            </goals>
            <configuration>
              <artifactItems>
                <artifactItem>
                  <groupId>org.apache.tinkerpop</groupId>
                  <artifactId>gremlin-driver</artifactId>
                  <version>3.7.4</version>
                  <classifier>shaded</classifier>
                </artifactItem>
                <artifactItem>
                  <groupId>org.slf4j</groupId>
                  <artifactId>slf4j-api</artifactId>
                </artifactItem>
              </artifactItems>
              <outputDirectory>${project.build.directory}/java-driver-3.7</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>lint</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <executions>
              <execution>
                <!-- A static check like Error Prone, so it belongs to compilation. -->
                <id>architecture</id>
                <phase>test-compile</phase>
                <goals>
                  <goal>test</goal>
                </goals>
                <configuration>
                  <test>ArchitectureTest</test>
                  <forkCount>1</forkCount>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
