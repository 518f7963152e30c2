package org.skyshard.common.client;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;

/**
 * The state of a UWS job. Absent texts are empty and absent counts are 0. A job list has only the first four fields.
 *
 * @param creationTime in ISO 8601, like the other times
 * @param error present in phase ERROR
 */
public record JobSummary(
        String id,
        String phase,
        String runId,
        String creationTime,
        String query,
        String release,
        long rowCount,
        long queuePosition,
        long completedUnitCount,
        long plannedUnitCount,
        String estimatedCompletion,
        String waitReason,
        @Nullable SkyshardException error) {
    public boolean isFinal() {
        return phase.equals("COMPLETED") || phase.equals("ERROR") || phase.equals("ABORTED");
    }

    /** Throws the job's error unless its phase is COMPLETED. */
    public JobSummary checkCompleted() {
        if (!phase.equals("COMPLETED")) {
            throw error != null ? error : new SkyshardException(ErrorCode.CONFLICT, "job " + id + " is " + phase);
        }
        return this;
    }

    static List<JobSummary> parseList(Element list) {
        NodeList references = list.getElementsByTagNameNS("*", "jobref");
        List<JobSummary> jobs = new ArrayList<>();
        for (int index = 0; index < references.getLength(); index++) {
            jobs.add(parseJob((Element) references.item(index)));
        }
        return jobs;
    }

    static JobSummary parseJob(Element job) {
        String query = "";
        NodeList parameters = job.getElementsByTagNameNS("*", "parameter");
        for (int index = 0; index < parameters.getLength(); index++) {
            Element parameter = (Element) parameters.item(index);
            if (parameter.getAttribute("id").equalsIgnoreCase("query")) {
                query = parameter.getTextContent();
            }
        }
        String errorCode = XmlDocuments.getText(job, "errorCode");
        return new JobSummary(
                job.hasAttribute("id") ? job.getAttribute("id") : XmlDocuments.getText(job, "jobId"),
                XmlDocuments.getText(job, "phase"),
                XmlDocuments.getText(job, "runId"),
                XmlDocuments.getText(job, "creationTime"),
                query,
                XmlDocuments.getText(job, "release"),
                getCount(job, "rowCount"),
                getCount(job, "queuePosition"),
                getCount(job, "completedUnitCount"),
                getCount(job, "plannedUnitCount"),
                XmlDocuments.getText(job, "quote"),
                XmlDocuments.getText(job, "waitReason"),
                errorCode.isEmpty()
                        ? null
                        : new SkyshardException(ErrorCode.valueOf(errorCode), XmlDocuments.getText(job, "message")));
    }

    private static long getCount(Element job, String name) {
        String text = XmlDocuments.getText(job, name);
        return text.isEmpty() ? 0 : Long.parseLong(text);
    }
}
