package org.skyshard.testing.fault;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.skyshard.cluster.concurrent.Concurrency;

/**
 * One client that creates, reads and drops personal tables. It reuses a name only if every CREATE and DROP of that name
 * was acknowledged, because an unacknowledged statement may take effect at any later time. For one thread.
 */
final class TableLoad {
    private static final int PERMANENT_TABLE_COUNT = 4;
    private static final int MAXIMUM_TABLE_COUNT = 10;
    /** Half of the tables come from this many queries with the most rows. */
    private static final int LARGE_QUERY_COUNT = 5;

    private record Table(String name, int queryIndex, boolean isNameReusable) {}

    private final RecordingClient client;
    private final List<Query> queries;
    private final String namePrefix;
    private final List<Integer> queryIndexes;
    private final List<Table> tables = new ArrayList<>();
    private final Map<String, Table> lastTablesByName = new LinkedHashMap<>();
    private final Queue<String> reusableNames = new ArrayDeque<>();

    TableLoad(RecordingClient client, List<Query> queries, String namePrefix) {
        this.client = client;
        this.queries = queries;
        this.namePrefix = namePrefix;
        queryIndexes = IntStream.range(0, queries.size())
                .filter(index -> queries.get(index).kind() == Query.Kind.SCAN
                        && !Query.hasRowOrder(queries.get(index).sql()))
                .boxed()
                .sorted(Comparator.comparingLong(
                        index -> -queries.get(index).answers().getFirst().rowCount()))
                .toList();
    }

    void runStep(Random random) {
        if (tables.size() < MAXIMUM_TABLE_COUNT) {
            createTable(random);
        } else if (random.nextInt(3) == 0) {
            dropTable(tables.remove(random.nextInt(PERMANENT_TABLE_COUNT, tables.size())), random);
        } else {
            sendRequest(createRead(tables.get(random.nextInt(tables.size())), random));
        }
    }

    /** Reads every name that was used, including the dropped ones. */
    void auditTables(Random random) {
        lastTablesByName.values().forEach(table -> sendRequest(createRead(table, random)));
    }

    private void createTable(Random random) {
        String name = reusableNames.isEmpty() ? namePrefix + lastTablesByName.size() : reusableNames.remove();
        int queryIndex =
                queryIndexes.get(random.nextInt(random.nextBoolean() ? LARGE_QUERY_COUNT : queryIndexes.size()));
        Reply reply = sendRequest(createRequest(
                random.nextBoolean() ? Request.Operation.CREATE_TABLE : Request.Operation.CREATE_TABLE_BY_JOB,
                new Table(name, queryIndex, false),
                random));
        Table table = new Table(name, queryIndex, !reply.hasError());
        tables.add(table);
        lastTablesByName.put(name, table);
        sendRequest(createRead(table, random));
    }

    /** One read races with the DROP, and another follows it. */
    private void dropTable(Table table, Random random) {
        Request read = createRead(table, random);
        CompletableFuture<Reply> concurrentRead =
                CompletableFuture.supplyAsync(() -> sendRequest(read), Thread::startVirtualThread);
        Concurrency.sleepFor(Duration.ofMillis(random.nextInt(50)));
        Reply reply = sendRequest(createRequest(Request.Operation.DROP_TABLE, table, random));
        concurrentRead.join();
        sendRequest(createRead(table, random));
        if (reply.hasError() && !reply.reportsUnknownTable()) {
            tables.add(new Table(table.name(), table.queryIndex(), false));
        } else if (!reply.hasError() && table.isNameReusable()) {
            reusableNames.add(table.name());
        }
    }

    private Request createRead(Table table, Random random) {
        boolean joinsObjects =
                random.nextBoolean() && queries.get(table.queryIndex()).hasObjectIdColumn();
        return createRequest(joinsObjects ? Request.Operation.JOIN_TABLE : Request.Operation.READ_TABLE, table, random);
    }

    private Request createRequest(Request.Operation operation, Table table, Random random) {
        return new Request(operation, client.chooseCoordinator(random), table.queryIndex(), -1, "", table.name());
    }

    private Reply sendRequest(Request request) {
        return client.sendRequest(request, client.getMicros());
    }
}
