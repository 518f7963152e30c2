package org.skyshard.testing.fuzz;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

class KnownFaultsTest {
    private static final FuzzCatalog CATALOG = new FuzzCatalog(1, 500);

    @TempDir
    static Path directory;

    private static ReferenceDatabase reference;
    private static ClusterEngine engine;

    @BeforeAll
    static void startCluster() throws Exception {
        reference = ReferenceDatabase.openDuckDb(CATALOG, true);
        engine = new ClusterEngine(directory, new ClusterShape(3, 0, 8000, 200_000_000, false, 0), false);
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        engine.close();
        reference.close();
    }

    @TestFactory
    List<DynamicTest> avoidsKnownFaults() throws Exception {
        engine.loadCatalog(CATALOG, reference, 4000);
        KnownFaults faults = new KnownFaults(CATALOG, reference, engine);
        List<DynamicTest> tests = faults.createTests();
        tests.add(DynamicTest.dynamicTest("the same bits for another chunking and after a worker's death", () -> {
            engine.loadCatalog(CATALOG, reference, 60_000);
            faults.verifyExactSum();
            faults.verifyExactVariance();
            engine.getCluster().killNodes("worker-1");
            faults.verifyExactSum();
            faults.verifyExactVariance();
        }));
        return tests;
    }
}
