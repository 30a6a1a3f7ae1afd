package io.chainfs.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** Checks the layers of all modules in the distribution. */
class ArchitectureTest {
  private static final JavaClasses MAIN_CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.chainfs");

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.chainfs.(**)").should().beFreeOfCycles().check(MAIN_CLASSES);
  }

  @Test
  void onlyOnePackageUsesRatis() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.chainfs.metadata.log.ratis")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.ratis..")
        .check(MAIN_CLASSES);
  }

  @Test
  void stateMachineKnowsNoLeaderAndNoLog() {
    noClasses()
        .that()
        .resideInAPackage("io.chainfs.metadata.state..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "io.chainfs.metadata.leader..",
            "io.chainfs.metadata.service..",
            "io.chainfs.metadata.log..")
        .check(MAIN_CLASSES);
  }
}
