package org.skyshard.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Adds one forbidden or permitted event at a time to a correct record. Times are in seconds. */
@Tag("in-process")
class CheckerTest {
    private static final Generations GENERATIONS = new Generations("r");
    private static final List<Answer> ANSWERS = List.of(new Answer(1, 100), new Answer(1, 101), new Answer(1, 102));
    private static final long SECOND = 1_000_000;
    private static final Reply UNKNOWN_TABLE = Reply.createError("INVALID_QUERY", "unknown table mydb.t");

    private final List<Event> events = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();
    private final List<Query> queries = new ArrayList<>(List.of(new Query(Query.Kind.ID_LOOKUP, "SELECT 1", ANSWERS)));

    /** Generation 1 is published from 20 to 30 s and generation 2 from 60 to 61 s. The audit starts at 100 s. */
    @BeforeEach
    void createCorrectRecord() {
        addEvent(0, 1, Request.Operation.PUBLISH, 0, Reply.SUCCESS);
        addEvent(20, 30, Request.Operation.PUBLISH, 1, Reply.SUCCESS);
        addEvent(40, 45, Request.Operation.DROP, 0, Reply.SUCCESS);
        addEvent(60, 61, Request.Operation.PUBLISH, 2, Reply.SUCCESS);
        addQuery(2, 3, createAnswer(0));
        addJobEvent(4, Request.Operation.SUBMIT, Reply.createJob("job", ""));
        addJobEvent(8, Request.Operation.STATUS, Reply.createJob("job", "COMPLETED"));
        addJobEvent(101, Request.Operation.STATUS, Reply.createJob("job", "COMPLETED"));
        addJobEvent(102, Request.Operation.RESULT, createAnswer(0));
        assertRules();
    }

    private static Reply createAnswer(int generation) {
        return Reply.createAnswer(GENERATIONS.getName(generation), ANSWERS.get(generation));
    }

    private static Answer computeAnswer(boolean ordered, String... values) {
        Answer.Builder answer = new Answer.Builder(ordered);
        Arrays.stream(values).forEach(value -> answer.addRow(Collections.singletonList(value)));
        return answer.build();
    }

    private void addEvent(long start, long end, Request.Operation operation, int generation, Reply reply) {
        events.add(new Event(start * SECOND, end * SECOND, new Request(operation, 0, 0, generation, ""), reply));
    }

    private void addQuery(long start, long end, Reply reply) {
        addEvent(start, end, Request.Operation.QUERY, -1, reply);
    }

    private void addJobEvent(long time, Request.Operation operation, Reply reply) {
        events.add(new Event(
                time * SECOND,
                time * SECOND + 1,
                new Request(operation, 0, 0, -1, operation == Request.Operation.SUBMIT ? "" : "job"),
                reply));
    }

    private void addTableEvent(long time, Request.Operation operation, Reply reply) {
        events.add(new Event(time * SECOND, time * SECOND + 1, new Request(operation, 0, 0, -1, "", "t"), reply));
    }

    private void setFault(Fault.Kind kind, String nodeId) {
        faults.clear();
        faults.add(new Fault(kind, List.of(nodeId), 5 * SECOND, 10 * SECOND, ""));
    }

    private RunRecord createRecord() {
        return new RunRecord(
                new RunRecord.Summary(RunRecord.FORMAT_VERSION, GENERATIONS, "", 100 * SECOND),
                queries,
                events,
                faults);
    }

    private void assertRules(Violation.Rule... expectedRules) {
        assertThat(Checker.findViolations(createRecord(), false))
                .extracting(Violation::rule)
                .containsExactlyInAnyOrder(expectedRules);
    }

    @Test
    void digestSeesValuesDuplicatesAndRequiredOrder() {
        assertThat(computeAnswer(false, "1.50", "1.0E3")).isEqualTo(computeAnswer(false, "1000", "1.5"));
        assertThat(computeAnswer(true, "1", "2")).isNotEqualTo(computeAnswer(true, "2", "1"));
        assertThat(computeAnswer(false, "1", "1")).isNotEqualTo(computeAnswer(false, "2", "2"));
        assertThat(computeAnswer(false, "9007199254740993")).isNotEqualTo(computeAnswer(false, "9007199254740992"));
        assertThat(computeAnswer(false, "1", null)).isNotEqualTo(computeAnswer(false, "1", ""));
    }

    @Test
    void findsWrongAndTruncatedAnswersEvenDuringAnOutage() {
        setFault(Fault.Kind.EXTERNAL, "");
        addQuery(6, 7, Reply.createAnswer("r_0", new Answer(1, 99)));
        addQuery(6, 7, Reply.createError(Reply.TRUNCATED, ""));
        assertRules(Violation.Rule.WRONG_ANSWER, Violation.Rule.PARTIAL_ANSWER);
    }

    @Test
    void findsMislabeledAndUnpublishedReleases() {
        addQuery(22, 23, Reply.createAnswer("r_0", ANSWERS.get(1)));
        addQuery(10, 11, createAnswer(1));
        addEvent(22, 23, Request.Operation.QUERY, 0, createAnswer(1));
        assertRules(Violation.Rule.WRONG_RELEASE, Violation.Rule.WRONG_RELEASE, Violation.Rule.WRONG_RELEASE);
    }

    @Test
    void findsOldReleaseOnceAClientHasSeenTheNewOne() {
        addQuery(21, 23, createAnswer(1));
        addQuery(22, 35, createAnswer(0));
        assertRules();
        addQuery(24, 25, createAnswer(0));
        assertRules(Violation.Rule.STALE_RELEASE);
    }

    @Test
    void findsOldReleaseAfterPublishAndOldDataAfterReload() {
        addEvent(31, 32, Request.Operation.QUERY, 0, createAnswer(0));
        assertRules();
        addQuery(31, 32, createAnswer(0));
        addEvent(62, 63, Request.Operation.QUERY, 0, createAnswer(0));
        assertRules(Violation.Rule.STALE_RELEASE, Violation.Rule.STALE_RELEASE);
    }

    /** Generations 0 and 3 have the same variant, and 1 and 3 the same name. */
    @ParameterizedTest
    @CsvSource({"103,", "100, WRONG_RELEASE", "102, WRONG_RELEASE", "101, STALE_RELEASE", "104, WRONG_ANSWER"})
    void requiresEveryAppendOfTheGeneration(long digest, Violation.Rule expectedRule) {
        queries.add(new Query(
                Query.Kind.SCAN,
                "SELECT 2",
                IntStream.range(100, 104)
                        .mapToObj(value -> new Answer(1, value))
                        .toList()));
        addEvent(70, 71, Request.Operation.PUBLISH, 3, Reply.SUCCESS);
        events.add(new Event(
                72 * SECOND,
                73 * SECOND,
                new Request(Request.Operation.QUERY, 0, 1, -1, ""),
                Reply.createAnswer("r_1", new Answer(1, digest))));
        assertRules(Stream.ofNullable(expectedRule).toArray(Violation.Rule[]::new));
    }

    @ParameterizedTest
    @CsvSource({
        "FAILED_LINK, coordinator-0 worker-0",
        "FAILED_LINK, worker-0 coordinator-0",
        "RESET_CONNECTIONS, coordinator-0",
        "READ_ONLY_DISK, worker-0",
        "FAILED_DISK, worker-0",
        "STALE_FILES, worker-0",
        "SWAPPED_FILES, worker-0"
    })
    void excusesNoUnavailabilityForOneLinkOrDisk(Fault.Kind kind, String nodeIds) {
        faults.add(new Fault(kind, List.of(nodeIds.split(" ")), 5 * SECOND, 10 * SECOND, ""));
        addQuery(6, 7, Reply.createError("UNAVAILABLE", ""));
        addJobEvent(6, Request.Operation.STATUS, Reply.createError(Reply.NO_CONNECTION, ""));
        addJobEvent(9, Request.Operation.RESULT, Reply.createError(Reply.BROKEN_TRANSFER, ""));
        assertRules(Violation.Rule.FORBIDDEN_ERROR, Violation.Rule.FORBIDDEN_ERROR, Violation.Rule.FORBIDDEN_ERROR);
    }

    @Test
    void findsCreateWithoutKeyThatRunsTwice() {
        setFault(Fault.Kind.KILL, "coordinator-0");
        addTableEvent(6, Request.Operation.CREATE_TABLE, Reply.createError("INVALID_QUERY", "mydb.t already exists"));
        assertRules(Violation.Rule.FORBIDDEN_ERROR);
    }

    @Test
    void findsJobThatIsBrieflyUnknown() {
        addJobEvent(6, Request.Operation.STATUS, Reply.createError("NOT_FOUND", ""));
        assertRules(Violation.Rule.LOST_JOB, Violation.Rule.FORBIDDEN_ERROR);
    }

    @Test
    void findsJobThatNeverEnds() {
        addJobEvent(50, Request.Operation.SUBMIT, Reply.createJob("other", ""));
        assertRules(Violation.Rule.LOST_JOB);
    }

    @Test
    void findsPhaseChangesAfterAFinalPhase() {
        addJobEvent(9, Request.Operation.STATUS, Reply.createJob("job", "EXECUTING"));
        assertRules(Violation.Rule.INVALID_PHASE);
    }

    @Test
    void findsJobThatRunsAfterItsAbort() {
        events.removeIf(event -> event.request().jobId().equals("job"));
        addJobEvent(5, Request.Operation.ABORT, Reply.SUCCESS);
        addJobEvent(101, Request.Operation.STATUS, Reply.createJob("job", "ABORTED"));
        assertThat(JobChecker.findViolations(createRecord())).isEmpty();
        addJobEvent(6, Request.Operation.STATUS, Reply.createJob("job", "EXECUTING"));
        assertThat(JobChecker.findViolations(createRecord()))
                .extracting(Violation::rule)
                .containsExactly(Violation.Rule.INVALID_PHASE);
    }

    @Test
    void findsJobThatCompletesDespiteItsAbort() {
        addJobEvent(5, Request.Operation.ABORT, Reply.SUCCESS);
        assertRules(Violation.Rule.INVALID_PHASE);
    }

    @Test
    void excusesAConflictOnlyAfterAnInterruptedLoad() {
        addEvent(16, 17, Request.Operation.LOAD, 1, Reply.createError("CONFLICT", ""));
        assertRules(Violation.Rule.FORBIDDEN_ERROR);
        setFault(Fault.Kind.KILL, "coordinator-0");
        addEvent(4, 6, Request.Operation.LOAD, 1, Reply.createError(Reply.NO_CONNECTION, ""));
        assertRules();
    }

    @Test
    void requiresAnswersFromANamedReleaseWithoutAQuorum() {
        setFault(Fault.Kind.QUORUM_LOSS, "metadata-0");
        addQuery(6, 7, Reply.createError("UNAVAILABLE", ""));
        assertRules();
        addEvent(6, 7, Request.Operation.QUERY, 0, Reply.createError("UNAVAILABLE", ""));
        assertRules(Violation.Rule.FORBIDDEN_ERROR);
    }

    @Test
    void findsResultThatChanges() {
        addJobEvent(103, Request.Operation.RESULT, createAnswer(1));
        assertRules(Violation.Rule.WRONG_ANSWER);
    }

    @Test
    void findsResultThatBecomesUnreadable() {
        events.removeLast();
        addJobEvent(9, Request.Operation.RESULT, createAnswer(0));
        addJobEvent(102, Request.Operation.RESULT, Reply.createError("UNAVAILABLE", ""));
        assertRules(Violation.Rule.UNREADABLE_RESULT, Violation.Rule.FORBIDDEN_ERROR);
    }

    @Test
    void excusesALostConnectionOnlyForTheFaultyCoordinator() {
        addQuery(6, 7, Reply.createError(Reply.NO_CONNECTION, ""));
        setFault(Fault.Kind.KILL, "coordinator-1");
        assertRules(Violation.Rule.FORBIDDEN_ERROR);
        setFault(Fault.Kind.KILL, "coordinator-0");
        assertRules();
        addQuery(16, 17, Reply.createError(Reply.NO_CONNECTION, ""));
        addQuery(6, 7, Reply.createError("INTERNAL", ""));
        assertRules(Violation.Rule.FORBIDDEN_ERROR, Violation.Rule.FORBIDDEN_ERROR);
    }

    @Test
    void excusesUnavailableChunksOnlyInAnOutageAndWithTheirNames() {
        addQuery(6, 7, Reply.createError("CHUNKS_UNAVAILABLE", "chunks [1, 2]"));
        setFault(Fault.Kind.KILL, "worker-0");
        assertRules(Violation.Rule.FORBIDDEN_ERROR);
        setFault(Fault.Kind.CLUSTER_RESTART, "");
        assertRules();
        addQuery(6, 7, Reply.createError("CHUNKS_UNAVAILABLE", "some chunks"));
        assertRules(Violation.Rule.FORBIDDEN_ERROR);
    }

    @Test
    void requiresAnswersFromAPartitionedCoordinator() {
        addQuery(6, 7, Reply.createError("CHUNKS_UNAVAILABLE", "chunks [1, 2]"));
        setFault(Fault.Kind.ISOLATION, "coordinator-0");
        assertRules();
        setFault(Fault.Kind.WORKER_PARTITION, "coordinator-0");
        assertThat(Checker.findViolations(createRecord(), true))
                .extracting(Violation::rule)
                .containsExactly(Violation.Rule.FORBIDDEN_ERROR, Violation.Rule.SLOW_LOOKUPS);
    }

    @Test
    void convertsDeclaredFaultsToTheClockOfTheRecord() {
        assertThat(DeclaredFaults.parseFault(
                        " kill  coordinator-0,metadata-0 1005.5 1010", Instant.ofEpochSecond(1000)))
                .isEqualTo(
                        new Fault(Fault.Kind.KILL, List.of("coordinator-0", "metadata-0"), 5_500_000, 10 * SECOND, ""));
    }

    @Test
    void findsStalledReleaseAndMissingRepair() {
        addEvent(70, 71, Request.Operation.DROP, 1, Reply.createJob("", "PENDING"));
        faults.add(new Fault(Fault.Kind.EMPTY_DISK, List.of("worker-0"), 0, 1, "not repaired"));
        assertRules(Violation.Rule.STALLED_RELEASE, Violation.Rule.NO_RECOVERY);
    }

    @Test
    void findsOneSlowWindowAmongFastLookups() {
        IntStream.range(0, 1000).forEach(_ -> addQuery(2, 3, createAnswer(0)));
        assertThat(Checker.findViolations(createRecord(), true)).isEmpty();
        addQuery(70, 73, createAnswer(2));
        assertThat(Checker.findViolations(createRecord(), true))
                .extracting(Violation::rule)
                .containsExactly(Violation.Rule.SLOW_LOOKUPS);
    }

    @Test
    void findsTableThatChangesOrComesFromAStaleRelease() {
        addTableEvent(32, Request.Operation.CREATE_TABLE, createAnswer(0));
        addTableEvent(33, Request.Operation.READ_TABLE, createAnswer(0));
        assertRules(Violation.Rule.STALE_RELEASE);
        addTableEvent(34, Request.Operation.JOIN_TABLE, createAnswer(1));
        assertRules(Violation.Rule.STALE_RELEASE, Violation.Rule.WRONG_ANSWER);
    }

    @Test
    void findsPartialTableAfterAnUnacknowledgedCreate() {
        setFault(Fault.Kind.KILL, "coordinator-0");
        addTableEvent(6, Request.Operation.CREATE_TABLE, Reply.createError(Reply.NO_CONNECTION, ""));
        addTableEvent(11, Request.Operation.READ_TABLE, UNKNOWN_TABLE);
        assertRules();
        addTableEvent(12, Request.Operation.READ_TABLE, Reply.createAnswer("", new Answer(0, 0)));
        assertRules(Violation.Rule.WRONG_ANSWER);
    }

    @Test
    void findsTableThatIsLostBeforeItsDrop() {
        addTableEvent(2, Request.Operation.CREATE_TABLE, createAnswer(0));
        addTableEvent(3, Request.Operation.READ_TABLE, UNKNOWN_TABLE);
        addTableEvent(4, Request.Operation.DROP_TABLE, UNKNOWN_TABLE);
        assertRules(Violation.Rule.LOST_TABLE, Violation.Rule.LOST_TABLE);
    }

    @Test
    void findsTableThatIsReadableAfterItsDrop() {
        addTableEvent(2, Request.Operation.CREATE_TABLE, createAnswer(0));
        addTableEvent(3, Request.Operation.DROP_TABLE, Reply.SUCCESS);
        addTableEvent(4, Request.Operation.READ_TABLE, UNKNOWN_TABLE);
        addTableEvent(32, Request.Operation.CREATE_TABLE_BY_JOB, createAnswer(1));
        addTableEvent(101, Request.Operation.READ_TABLE, createAnswer(1));
        assertRules();
        addTableEvent(5, Request.Operation.READ_TABLE, createAnswer(0));
        assertRules(Violation.Rule.STALE_TABLE);
    }

    @Test
    void rejectsAnEmptyRecord() {
        events.clear();
        assertRules(Violation.Rule.NO_EVIDENCE, Violation.Rule.NO_EVIDENCE);
    }

    @Test
    void findsRepeatWithASecondEffect() {
        Request submission = new Request(Request.Operation.REPEATED_SUBMIT, 0, 0, -1, "", "", "first");
        events.add(new Event(1, 2, submission, Reply.createJob("job1", "")));
        events.add(new Event(3, 4, submission, Reply.createJob("job1", "")));
        assertRules();
        events.add(new Event(5, 6, submission, Reply.createJob("job2", "")));
        assertRules(Violation.Rule.REPEATED_EFFECT);
        events.add(new Event(
                7, 8, new Request(Request.Operation.REPEATED_DROP, 0, 0, -1, "", "t", "second"), UNKNOWN_TABLE));
        assertRules(Violation.Rule.REPEATED_EFFECT, Violation.Rule.REPEATED_EFFECT, Violation.Rule.FORBIDDEN_ERROR);
    }
}
