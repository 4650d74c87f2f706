package com.finchpost.replica.testing;

import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.EventLoops;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test its own runtime and {@link TestOrigin}. */
public abstract class OriginTestBase {
    protected static final RecordKey SCORE_KEY = RecordKey.of("shop.example", "score");
    protected static final Query SCORE_QUERY = Query.of(KeyRange.ofPoint(SCORE_KEY));

    protected final Random random = new Random(1);

    @TempDir
    protected Path directory;

    protected NodeRuntime runtime;
    protected TestOrigin origin;

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    @BeforeEach
    protected void startOrigin() throws IOException {
        runtime = closeAfterTest(NodeRuntime.create(EventLoops.create(2)));
        origin = closeAfterTest(new TestOrigin(directory.resolve("origin"), runtime));
    }

    @AfterEach
    protected void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    protected <T extends AutoCloseable> T closeAfterTest(T resource) {
        resources.addFirst(resource);
        return resource;
    }
}
