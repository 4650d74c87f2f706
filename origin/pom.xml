<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.finchpost</groupId>
    <artifactId>finchpost</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>finchpost-origin</artifactId>
  <description>The replicated origin node.</description>

  <dependencies>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-replica</artifactId>
    </dependency>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-consensus</artifactId>
    </dependency>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-protocol</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-replica</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- Shares TestSpecs with the command line's tests. -->
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
