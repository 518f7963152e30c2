package org.skyshard.tap.protocol;

import com.google.common.base.Enums;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Supplier;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.api.JobService;
import org.skyshard.coordinator.api.JobStatus;
import org.skyshard.coordinator.api.TapParameters;
import org.skyshard.tap.format.DocumentStreamer;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.format.VoTableDocument;
import org.skyshard.tap.http.Access;
import org.skyshard.tap.http.HttpCall;
import org.skyshard.tap.http.RouteHandler;
import org.skyshard.tap.http.Router;
import org.skyshard.tap.http.Routes;

/** The GET requests under {@code /tap/async}, other than {@link ResultRoutes}. */
public final class JobReadRoutes implements Routes {
    private static final long MAX_WAIT_SECONDS = 60;

    /** For WAIT=-1. Proxies commonly give up on a response after 30 or 60 s. */
    private static final long DEFAULT_WAIT_SECONDS = 25;

    private final JobService jobService;
    private final JobAccess jobs;
    private final DocumentStreamer documents;

    public JobReadRoutes(JobService jobService, DocumentStreamer documents) {
        this.documents = documents;
        this.jobService = jobService;
        jobs = new JobAccess(jobService);
    }

    @Override
    public void addRoutes(Router router) {
        addRoute(
                router,
                "",
                call -> call.sendXml(UwsDocuments.formatJobList(jobs.listOwnJobs(call), call.getBaseUrl())));
        addRoute(router, "/{id}", this::sendJob);
        addTextRoute(router, "phase", job -> job.phase().name());
        addTextRoute(router, "quote", job -> UwsDocuments.formatQuote(jobs.findProgress(job)));
        addTextRoute(
                router,
                "executionduration",
                job -> Long.toString(job.executionDuration().toSeconds()));
        addTextRoute(router, "destruction", job -> UwsTimes.formatTime(job.destructionTime()));
        addTextRoute(router, "owner", JobStatus::user);
        addRoute(router, "/{id}/error", this::sendError);
        addRoute(router, "/{id}/parameters", this::sendParameters);
        addRoute(router, "/{id}/parameters/{name}", this::sendParameter);
        addRoute(
                router,
                "/{id}/results",
                call -> call.sendXml(UwsDocuments.formatResults(jobs.getOwnJob(call), call.getBaseUrl())));
    }

    private static void addRoute(Router router, String suffix, RouteHandler handler) {
        router.addRoute("GET", "/tap/async" + suffix, Access.USER, handler);
    }

    private void addTextRoute(Router router, String name, Function<JobStatus, String> getter) {
        addRoute(router, "/{id}/" + name, call -> call.sendText(getter.apply(jobs.getOwnJob(call))));
    }

    private void sendJob(HttpCall call) throws IOException {
        String wait = call.getParameters().getValue("WAIT");
        long seconds = wait == null ? 0 : TapParameters.parseInteger("WAIT", wait.replaceFirst("\\.\\d*$", ""), -1);
        String phaseName = call.getParameters().getValue("PHASE");
        JobPhase phase = phaseName == null
                ? null
                : Enums.getIfPresent(JobPhase.class, phaseName.toUpperCase(Locale.ROOT))
                        .orNull();
        JobStatus job = seconds == 0 || (phaseName != null && phase == null)
                ? jobs.getOwnJob(call)
                : jobService.waitForPhaseChange(
                        jobs.getRecentOwnJob(call).id(),
                        phase,
                        Duration.ofSeconds(seconds < 0 ? DEFAULT_WAIT_SECONDS : Math.min(seconds, MAX_WAIT_SECONDS)));
        sendDocument(
                call,
                job,
                HttpCall.XML_TYPE,
                () -> UwsDocuments.formatJob(
                        jobs.tryCompleteParameters(job), jobs.findProgress(job), call.getBaseUrl()));
    }

    private void sendError(HttpCall call) throws IOException {
        JobStatus job = jobs.getOwnJob(call);
        if (job.error() == null) {
            throw new SkyshardException(
                    ErrorCode.NOT_FOUND, "job " + job.id() + " is " + job.phase() + " and has no error");
        }
        call.sendText(
                ResultFormat.VOTABLE.getMediaType(),
                VoTableDocument.formatError(job.error().getMessage()));
    }

    private void sendParameters(HttpCall call) throws IOException {
        JobStatus job = jobs.getOwnJob(call);
        sendDocument(call, job, HttpCall.XML_TYPE, () -> UwsDocuments.formatParameters(jobs.completeParameters(job)));
    }

    private void sendParameter(HttpCall call) throws IOException {
        String name = call.getPathParameter("name");
        JobStatus job = jobs.getOwnJob(call);
        sendDocument(call, job, HttpCall.TEXT_TYPE, () -> {
            String value = jobs.completeParameters(job).parameters().get(name.toUpperCase(Locale.ROOT));
            if (value == null) {
                throw new SkyshardException(ErrorCode.NOT_FOUND, "the job has no parameter " + name);
            }
            return value;
        });
    }

    /** Sends a document that has the job's whole query. */
    private void sendDocument(HttpCall call, JobStatus job, String contentType, Supplier<String> document)
            throws IOException {
        if (!job.abbreviated()) {
            call.sendText(contentType, document.get());
            return;
        }
        documents.streamDocument(job.user(), jobService.getParameterBytes(job.id()), document, (bytes, last) -> {
            if (!call.hasStartedBody()) {
                call.setHeader("Content-Type", contentType);
            }
            call.writeBody(bytes, last);
        });
    }
}
