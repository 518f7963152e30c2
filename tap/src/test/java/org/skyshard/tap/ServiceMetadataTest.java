package org.skyshard.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.tapschema.PublishedSchema;
import org.skyshard.coordinator.tapschema.TapSchemaTables;
import org.skyshard.tap.http.Json;

class ServiceMetadataTest extends ServerFixture {
    @BeforeEach
    void startServer() throws Exception {
        startServer(null);
    }

    @Test
    void publishesTheUnitOfAPersonalPointColumn() {
        ColumnSchema point = new ColumnSchema("p", DataType.VARCHAR).withGeometryType(GeometryType.POINT);
        TableSchema table = new TableSchema("t", TableKind.RESULT, "", List.of(point), -1, -1, -1, "", 0, List.of());
        AttachedTable columns = TapSchemaTables.create(PublishedSchema.addPersonalTables(
                        PublishedSchema.describeReleases(List.of(), null), List.of(table)))
                .get(2);
        assertThat(SampleResults.getRows(columns.batches()).getFirst()).contains("p", "point", "deg");
    }

    @Test
    void publishesTheSameColumnsInVosiAndTapSchema() throws Exception {
        AttachedTable columns = TapSchemaTables.create(
                        PublishedSchema.describeReleases(List.of(FakeBackend.RELEASE), "dr1"))
                .get(2);
        List<List<Object>> rows = SampleResults.getRows(columns.batches());
        assertThat(rows.stream()
                        .filter(row -> row.getFirst().equals("dr1.star"))
                        .map(row -> row.get(1)))
                .containsExactly("hip", "RAJ2000", "DEJ2000", "\"B-V\"", "\"distance\"");
        String tables = sendGet("/tap/tables").body();
        assertThat(evaluateXPath(tables, "count(//column)")).isEqualTo(Integer.toString(rows.size()));
        for (List<Object> row : rows) {
            String column = "//table[name='%s']/column[name='%s']".formatted(row.get(0), row.get(1));
            assertThat(evaluateXPath(tables, column + "/dataType")).isEqualTo(row.get(2));
        }
        assertThat(evaluateXPath(tables, "//table[name='dr1.star']/description"))
                .isEqualTo("Stars <b>& more</b>");
        assertThat(evaluateXPath(tables, "//foreignKey[targetTable='dr1.star']//targetColumn"))
                .isEqualTo("hip");
        assertThat(sendGet("/tap/tables?detail=min").body())
                .contains("dr1.star")
                .doesNotContain("<column");
        assertThat(sendGet("/tap/tables/star").body()).contains("phot.color");
        assertThat(sendGet("/tap/tables/dr2.star").statusCode()).isEqualTo(404);
    }

    @Test
    void derivesExamplesFromTheSchema() throws Exception {
        assertThat(evaluateXPath(sendGet("/tap/examples").body(), "//div[@id='cone']/pre"))
                .contains("FROM dr1.star", "t.RAJ2000, t.DEJ2000", "CIRCLE('ICRS', 315.000, -41.810");
    }

    @Test
    void isNotReadyDuringItsWarmUpWhileAnEarlierCoordinatorRuns() throws Exception {
        List<NodeInfo> peers = List.of(new NodeInfo("peer", NodeRole.COORDINATOR, 1, "127.0.0.1", 1, "rack", 1, 1, ""));
        backend.nodes = peers;
        backend.blocksAllQueries = true;
        server.startWarmUp();
        assertThat(sendGet("/health/ready").body()).contains("warming up");
        backend.nodes = List.of();
        assertThat(sendGet("/health/ready").statusCode()).isEqualTo(200);
        backend.nodes = peers;
        backend.blocksAllQueries = false;
        backend.unblockLatch.countDown();
        await().until(() -> sendGet("/health/ready").statusCode() == 200);
    }

    @Test
    void reportsReadiness() throws Exception {
        assertThat(sendGet("/health/ready").statusCode()).isEqualTo(200);
        backend.readinessProblems = List.of("no worker is registered");
        assertThat(sendGet("/health").statusCode()).isEqualTo(200);
        assertThat(sendGet("/health/ready").statusCode()).isEqualTo(503);
        assertThat(evaluateXPath(sendGet("/tap/availability").body(), "//available"))
                .isEqualTo("false");
    }

    @Test
    void recordsQueriesInMetricsAndAsOneLogLineEach() throws Exception {
        client.fetchRows("one");
        Path log = directory.resolve("queries.log");
        await().until(() -> Files.readAllLines(log).size() == 1);
        sendPost("/tap/sync", "QUERY=a%0A%7B%22user%22:%22other%22%7D");
        await().until(() -> Files.readAllLines(log).size() == 2);
        JsonNode entry = Json.MAPPER.readTree(Files.readAllLines(log).getLast());
        assertThat(entry.get("query").asText()).isEqualTo("a\n{\"user\":\"other\"}");
        assertThat(entry.get("outcome").asText()).isEqualTo("INVALID_QUERY");
        assertThat(client.getText("/metrics"))
                .contains("skyshard_tap_request_seconds_count{kind=\"sync\",outcome=\"OK\"} 1");
        assertThat(client.getText("/metrics/cluster"))
                .contains(
                        "skyshard_node_scan_bytes_read{node=\"worker-0\"} 42\n",
                        "unavailable_chunks{release=\"dr1\"} 1\n");
    }

    @Test
    void projectsEqualCellsToEqualAreas() throws Exception {
        JsonNode raster = Json.MAPPER.readTree(client.getText("/api/releases/dr1/sky-map"));
        int[] pixelCounts = new int[13];
        for (int index = 0; index < raster.get("runs").size(); index += 2) {
            pixelCounts[raster.get("runs").get(index).asInt() + 1] +=
                    raster.get("runs").get(index + 1).asInt();
        }
        int expected = (int) (raster.get("width").asInt() * raster.get("height").asInt() * Math.PI / 4 / 12);
        for (int cell = 0; cell < 12; cell++) {
            assertThat(pixelCounts[cell + 1]).isBetween(expected - 100, expected + 100);
        }
    }

    @Test
    void servesOnlyTheConsolesOwnFiles() throws Exception {
        assertThat(sendGet("/").headers().firstValue("Content-Security-Policy")).isPresent();
        assertThat(sendGet("/console/main.js").statusCode()).isEqualTo(200);
        assertThat(sendGet("/console/ConsoleRoutes.class").statusCode()).isEqualTo(404);
        assertThat(sendPost("/tap/tables", "").statusCode()).isEqualTo(405);
    }
}
