package org.skyshard.tap.protocol;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.JobStatus;
import org.skyshard.coordinator.api.JobSubmission;
import org.skyshard.coordinator.api.TapParameters;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.coordinator.query.TableChanges;
import org.skyshard.exchange.memory.CoordinatorMemory;
import org.skyshard.tap.http.Access;
import org.skyshard.tap.http.BufferBudget;
import org.skyshard.tap.http.HttpCall;
import org.skyshard.tap.http.QueryTextBudget;
import org.skyshard.tap.http.RequestParameters;
import org.skyshard.tap.http.Router;
import org.skyshard.tap.http.Routes;
import org.skyshard.tap.monitoring.QueryEvent;

/** The requests under {@code /tap/async} that create and change jobs. Each answers 303 once the change is durable. */
public final class JobWriteRoutes implements Routes {
    private interface JobChange {
        void changeJob(HttpCall call, JobStatus job) throws IOException;
    }

    /** A stored request is read, parsed, merged and serialized. */
    private static final int STORED_COPY_COUNT = 5;

    /** A submission copies its text several times before it is durable, so it gets half the share of a synchronous query. */
    private final QueryTextBudget textBudget;

    /** For the stored request of a pending job, which a start or an update reads. */
    private final BufferBudget storedRequestMemory;

    private final JobService jobService;
    private final JobAccess jobs;
    private final ProtocolContext context;

    public JobWriteRoutes(JobService jobService, ProtocolContext context, CoordinatorMemory memory) {
        textBudget = new QueryTextBudget(memory.jobTexts);
        storedRequestMemory = new BufferBudget(memory.storedRequests);
        this.jobService = jobService;
        this.context = context;
        jobs = new JobAccess(jobService);
    }

    @Override
    public void addRoutes(Router router) {
        router.addRoute(
                "POST",
                "/tap/async",
                Access.USER,
                call -> context.recorder().recordEvent(QueryEvent.Kind.JOB, call, event -> createJob(call, event)));
        router.addRoute("DELETE", "/tap/async/{id}", Access.USER, this::deleteJob);
        router.addRoute("POST", "/tap/async/{id}", Access.USER, call -> {
            retainText(call);
            String action = call.getParameters().getValue("ACTION");
            if (action == null) {
                applyChange(call, this::updateJob);
            } else if (action.equalsIgnoreCase("DELETE")) {
                deleteJob(call);
            } else {
                throw new SkyshardException(ErrorCode.INVALID_INPUT, "ACTION must be DELETE, but is '" + action + "'");
            }
        });
        addChangeRoute(router, "parameters", this::updateJob);
        addChangeRoute(router, "phase", (call, job) -> changePhase(call, job, getRequiredValue(call, "PHASE")));
        addChangeRoute(
                router, "destruction", (call, job) -> setDestruction(job, getRequiredValue(call, "DESTRUCTION")));
        addChangeRoute(
                router,
                "executionduration",
                (call, job) -> setDuration(job, getRequiredValue(call, "EXECUTIONDURATION")));
    }

    private void addChangeRoute(Router router, String name, JobChange change) {
        router.addRoute("POST", "/tap/async/{id}/" + name, Access.USER, call -> {
            retainText(call);
            applyChange(call, change);
        });
    }

    private void retainText(HttpCall call) {
        if (!call.tryRetainText(textBudget)) {
            throw new SkyshardException(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "this coordinator has no memory for another long URL; repeat the request later, or send the parameters in its body");
        }
    }

    private void applyChange(HttpCall call, JobChange change) throws IOException {
        JobStatus job = jobs.getOwnJob(call);
        // A request that waits for its client or for the memory of its text must not hold that of the stored request.
        call.getParameters().finishReservations();
        boolean readsRequest = job.phase() == JobPhase.PENDING && job.abbreviated();
        try (BufferBudget.Reservation _ = storedRequestMemory.reserveBytes(
                job.user(), readsRequest ? STORED_COPY_COUNT * jobService.getParameterBytes(job.id()) : 0)) {
            change.changeJob(call, job);
        } catch (SkyshardException e) {
            // UWS answers a change that the phase forbids with 403.
            throw e.getCode() == ErrorCode.CONFLICT ? new SkyshardException(ErrorCode.FORBIDDEN, e.getMessage(), e) : e;
        }
        call.sendRedirect(UwsDocuments.getJobPath(job));
    }

    private void createJob(HttpCall call, QueryEvent event) throws IOException {
        retainText(call);
        RequestParameters request = call.getParameters();
        Map<String, String> parameters = QueryParameters.selectParameters(request);
        event.setParameters(parameters);
        checkPersonalTables(call, parameters);
        boolean run = "RUN".equalsIgnoreCase(request.getValue("PHASE"));
        String destruction = request.getValue("DESTRUCTION");
        String duration = request.getValue("EXECUTIONDURATION");
        Instant destructionTime = destruction == null ? null : UwsTimes.parseTime("DESTRUCTION", destruction);
        Duration executionDuration = duration == null ? Duration.ZERO : parseDuration(duration);
        String key = IdempotencyHeader.readKey(call);
        List<AttachedTable> uploads = context.uploadReader().readUploads(call, parameters.getOrDefault("QUERY", ""));
        String parameterError = findParameterError(parameters);
        JobStatus job = jobService.createJob(new JobSubmission(
                call.getUser().name(),
                call.getUserRole(),
                call.getUser().groups(),
                parameters,
                uploads,
                run && parameterError == null ? JobSubmission.Mode.STARTED : JobSubmission.Mode.PENDING,
                destructionTime,
                executionDuration,
                key));
        event.setJobId(job.id());
        if (run && parameterError != null && job.phase() == JobPhase.PENDING) {
            failNewJob(job, parameterError);
        }
        call.sendRedirect(UwsDocuments.getJobPath(job));
    }

    private void failNewJob(JobStatus job, String message) {
        try {
            jobService.failJob(job.id(), message);
        } catch (SkyshardException e) {
            // A concurrent repeat of the request may have ended the job.
            if (e.getCode() != ErrorCode.CONFLICT) {
                throw e;
            }
        }
    }

    private static boolean dropsTable(Map<String, String> parameters) {
        return TableChanges.dropsTable(parameters.getOrDefault("QUERY", ""));
    }

    /** A job is planned after the response, when it is too late to ask an anonymous client for credentials. */
    private static void checkPersonalTables(HttpCall call, Map<String, String> parameters) {
        if (call.getUserRole() == UserRole.ANONYMOUS
                && TableChanges.namesPersonalTable(parameters.getOrDefault("QUERY", ""))) {
            call.getUserRole().checkPersonalTables();
        }
    }

    private void updateJob(HttpCall call, JobStatus job) throws IOException {
        RequestParameters request = call.getParameters();
        Map<String, String> parameters = QueryParameters.selectParameters(request);
        if (!parameters.isEmpty()) {
            context.recorder().recordEvent(QueryEvent.Kind.JOB_UPDATE, call, event -> {
                event.setJobId(job.id());
                event.setParameters(parameters);
                jobService.updateJob(
                        job.id(),
                        parameters,
                        context.uploadReader()
                                .readUploads(
                                        call,
                                        parameters.getOrDefault(
                                                "QUERY", job.parameters().getOrDefault("QUERY", ""))));
            });
        }
        applyLimits(request, job);
        String phase = request.getValue("PHASE");
        if (phase != null) {
            changePhase(call, jobService.getJob(job.id()), phase);
        }
    }

    private void applyLimits(RequestParameters request, JobStatus job) {
        String destruction = request.getValue("DESTRUCTION");
        if (destruction != null) {
            setDestruction(job, destruction);
        }
        String duration = request.getValue("EXECUTIONDURATION");
        if (duration != null) {
            setDuration(job, duration);
        }
    }

    private void changePhase(HttpCall call, JobStatus job, String phase) {
        switch (phase.toUpperCase(Locale.ROOT)) {
            case "RUN" -> {
                // Repeating RUN is harmless, so a client may retry after losing the response.
                if (job.phase() == JobPhase.PENDING) {
                    if (job.abbreviated() || !dropsTable(job.parameters())) {
                        context.quotas().checkJobStart(job.user());
                    }
                    startJob(call, job);
                } else if (job.phase().isFinal()) {
                    throw new SkyshardException(
                            ErrorCode.CONFLICT, "job " + job.id() + " is " + job.phase() + " and cannot run again");
                }
            }
            case "ABORT" -> jobService.abortJob(job.id());
            default ->
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT, "PHASE must be RUN or ABORT, but is '" + phase + "'");
        }
    }

    private void startJob(HttpCall call, JobStatus job) {
        String parameterError = findParameterError(jobs.completeOptions(job).parameters());
        if (parameterError == null) {
            jobService.startJob(job.id(), call.getUserRole(), call.getUser().groups());
        } else {
            jobService.failJob(job.id(), parameterError);
        }
    }

    private void setDestruction(JobStatus job, String time) {
        jobService.setDestructionTime(job.id(), UwsTimes.parseTime("DESTRUCTION", time));
    }

    private void setDuration(JobStatus job, String seconds) {
        jobService.setExecutionDuration(job.id(), parseDuration(seconds));
    }

    private void deleteJob(HttpCall call) throws IOException {
        jobService.deleteJob(jobs.getRecentOwnJob(call).id());
        call.sendRedirect("/tap/async");
    }

    /** pyvo sends a float. UWS publishes the value as a 32-bit integer, so a fraction is rounded up: 0 means no limit. */
    private static Duration parseDuration(String text) {
        long seconds = TapParameters.parseInteger("EXECUTIONDURATION", text.replaceFirst("^(\\d+)\\.\\d*$", "$1"), 0);
        int fractionSeconds = text.matches("\\d+\\.0*[1-9]\\d*") ? 1 : 0;
        return Duration.ofSeconds(Math.min(seconds, Integer.MAX_VALUE - fractionSeconds) + fractionSeconds);
    }

    private static @Nullable String findParameterError(Map<String, String> parameters) {
        try {
            var _ = QueryParameters.parseParameters(parameters);
            return null;
        } catch (SkyshardException e) {
            return e.getMessage();
        }
    }

    private static String getRequiredValue(HttpCall call, String name) {
        String value = call.getParameters().getValue(name);
        if (value == null) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "parameter " + name + " is missing");
        }
        return value;
    }
}
