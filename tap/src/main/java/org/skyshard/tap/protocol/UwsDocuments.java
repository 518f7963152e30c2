package org.skyshard.tap.protocol;

import static org.skyshard.tap.protocol.UwsTimes.formatTime;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.api.JobProgress;
import org.skyshard.coordinator.api.JobStatus;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.format.XmlText;

/** The XML documents of UWS 1.1. */
final class UwsDocuments {
    private UwsDocuments() {}

    static String formatJobList(List<JobStatus> jobs, String baseUrl) {
        XmlText xml = openDocument("uws:jobs", "1.1");
        for (JobStatus job : jobs) {
            xml.openElement("uws:jobref", "id", job.id(), "xlink:href", baseUrl + getJobPath(job))
                    .addElement("uws:phase", job.phase())
                    .addOptionalElement("uws:runId", job.parameters().getOrDefault("RUNID", ""))
                    .addElement("uws:ownerId", job.user())
                    .addElement("uws:creationTime", formatTime(job.creationTime()))
                    .closeElement("uws:jobref");
        }
        return xml.closeElement("uws:jobs").toString();
    }

    static String formatJob(JobStatus job, @Nullable JobProgress progress, String baseUrl) {
        XmlText xml = openDocument("uws:job", "1.1")
                .addElement("uws:jobId", job.id())
                .addOptionalElement("uws:runId", job.parameters().getOrDefault("RUNID", ""))
                .addElement("uws:ownerId", job.user())
                .addElement("uws:phase", job.phase());
        addNillable(xml, "uws:quote", formatQuote(progress));
        xml.addElement("uws:creationTime", formatTime(job.creationTime()));
        addNillable(xml, "uws:startTime", formatTime(job.startTime()));
        addNillable(xml, "uws:endTime", formatTime(job.endTime()));
        xml.addElement("uws:executionDuration", job.executionDuration().toSeconds())
                .addElement("uws:destruction", formatTime(job.destructionTime()));
        addParameters(xml.openElement("uws:parameters"), job);
        addResults(xml.openElement("uws:results"), job, baseUrl);
        if (job.error() != null) {
            String type = job.error().getCode().isRetryable() ? "transient" : "fatal";
            xml.openElement("uws:errorSummary", "type", type, "hasDetail", "true")
                    .addElement("uws:message", job.error().getMessage())
                    .closeElement("uws:errorSummary");
        }
        addJobInfo(xml, job, progress);
        return xml.closeElement("uws:job").toString();
    }

    static String formatParameters(JobStatus job) {
        return addParameters(openDocument("uws:parameters", ""), job).toString();
    }

    static String formatResults(JobStatus job, String baseUrl) {
        return addResults(openDocument("uws:results", ""), job, baseUrl).toString();
    }

    static String formatQuote(@Nullable JobProgress progress) {
        return progress == null ? "" : formatTime(progress.estimatedCompletion());
    }

    static String getJobPath(JobStatus job) {
        return "/tap/async/" + job.id();
    }

    private static XmlText addParameters(XmlText xml, JobStatus job) {
        job.parameters()
                .forEach((name, value) -> xml.addElement("uws:parameter", value, "id", name.toLowerCase(Locale.ROOT)));
        return xml.closeElement("uws:parameters");
    }

    private static XmlText addResults(XmlText xml, JobStatus job, String baseUrl) {
        if (job.phase() == JobPhase.COMPLETED) {
            xml.addElement(
                    "uws:result",
                    "",
                    "id",
                    "result",
                    "xlink:href",
                    baseUrl + getJobPath(job) + "/results/result",
                    "mime-type",
                    ResultFormat.parseName(job.parameters().get("RESPONSEFORMAT"))
                            .getMediaType());
        }
        return xml.closeElement("uws:results");
    }

    private static void addJobInfo(XmlText xml, JobStatus job, @Nullable JobProgress progress) {
        xml.openElement("uws:jobInfo").addOptionalElement("release", job.release());
        if (job.phase() == JobPhase.COMPLETED) {
            xml.addElement("rowCount", job.rowCount());
        }
        if (job.byteCount() > 0) {
            xml.addElement("storedBytes", job.byteCount());
        }
        if (job.error() != null) {
            xml.addElement("errorCode", job.error().getCode());
        }
        if (progress != null) {
            xml.addElement("queuePosition", progress.queuePosition())
                    .addElement("completedUnitCount", progress.completedUnitCount())
                    .addElement("plannedUnitCount", progress.plannedUnitCount())
                    .addOptionalElement("waitReason", progress.waitReason());
        }
        xml.closeElement("uws:jobInfo");
    }

    private static void addNillable(XmlText xml, String name, String content) {
        xml.addElement(name, content, "xsi:nil", content.isEmpty() ? "true" : "");
    }

    private static XmlText openDocument(String rootName, String version) {
        return new XmlText()
                .openElement(
                        rootName,
                        "version",
                        version,
                        "xmlns:uws",
                        "http://www.ivoa.net/xml/UWS/v1.0",
                        "xmlns:xlink",
                        "http://www.w3.org/1999/xlink",
                        "xmlns:xsi",
                        "http://www.w3.org/2001/XMLSchema-instance");
    }
}
