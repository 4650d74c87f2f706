<?xml version="1.0" encoding="UTF-8"?>
<!-- A stand-alone project that uses the released client library; see docs/guides/integration.md. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId>
  <artifactId>lookup-example</artifactId>
  <version>1</version>

  <properties>
    <maven.compiler.source>25</maven.compiler.source>
    <maven.compiler.target>25</maven.compiler.target>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <exec.mainClass>example.LookupExample</exec.mainClass>
  </properties>

  <repositories>
    <repository>
      <id>finchpost</id>
      <url>${project.baseUri}finchpost-repository</url>
    </repository>
  </repositories>

  <dependencies>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-client</artifactId>
      <version>0.7.0</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
        <version>3.5.0</version>
      </plugin>
    </plugins>
  </build>
</project>
