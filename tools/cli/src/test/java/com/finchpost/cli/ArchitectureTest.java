package com.finchpost.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("com.finchpost");

    @ParameterizedTest
    @CsvSource(textBlock = """
            checker,   checker
            protocol,  protocol
            files,     protocol
            transport, transport
            server,    protocol files transport
            store,     protocol files
            consensus, protocol files
            client,    protocol files transport
            replica,   protocol files transport server store
            mirror,    protocol files transport server store replica
            origin,    protocol files transport server store replica consensus
            cli,       protocol files transport server store replica consensus client mirror origin
            harness,   protocol files transport server store replica consensus client mirror origin
            chaos,     protocol files transport server store replica consensus client mirror origin harness checker
            benchmark, protocol files transport server store replica consensus client mirror origin harness
            """)
    void moduleDependsOnlyOnTheModulesBelowIt(String module, String allowedModules) {
        String[] allowedPackages = Stream.of((module + " " + allowedModules).split(" ", -1))
                .map(name -> "com.finchpost." + name + "..")
                .toArray(String[]::new);

        noClasses()
                .that()
                .resideInAPackage(allowedPackages[0])
                .should()
                .dependOnClassesThat(JavaClass.Predicates.resideInAPackage("com.finchpost..")
                        .and(DescribedPredicate.not(JavaClass.Predicates.resideInAnyPackage(allowedPackages))))
                .check(CLASSES);
    }

    @Test
    void consensusSubPackagesAreInternalAndAcyclic() {
        noClasses()
                .that()
                .resideOutsideOfPackage("com.finchpost.consensus..")
                .should()
                .dependOnClassesThat(JavaClass.Predicates.resideInAPackage("com.finchpost.consensus.*")
                        .and(JavaClass.Predicates.resideOutsideOfPackage("com.finchpost.consensus.setup")))
                .check(CLASSES);
        slices().matching("com.finchpost.(**)")
                .that(DescribedPredicate.describe(
                        "are in consensus", slice -> slice.getNamePart(1).startsWith("consensus")))
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }

    @Test
    void packagesOfTheOriginStateAreAcyclic() {
        Set<String> names = Set.of("log", "outcome", "state", "moderation", "journal", "integrity", "apply");
        slices().matching("com.finchpost.origin.(*)")
                .that(DescribedPredicate.describe(
                        "hold replicated state", slice -> names.contains(slice.getNamePart(1))))
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }

    @Test
    void protocolDoesNoInputOrOutput() {
        noClasses()
                .that()
                .resideInAPackage("com.finchpost.protocol..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
                .check(CLASSES);
    }

    @ParameterizedTest
    @CsvSource({"org.apache.ratis.., com.finchpost.consensus..", "org.rocksdb.., com.finchpost.store.."})
    void engineIsVisibleToOneModule(String enginePackage, String modulePackage) {
        noClasses()
                .that()
                .resideOutsideOfPackages(modulePackage, "com.finchpost.benchmark..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage(enginePackage)
                .check(CLASSES);
    }
}
