package org.skyshard.coordinator.api;

import java.util.Set;
import java.util.function.Supplier;

/** The HTTP layer's rules on users, for the work that the job system does outside a request on a job. */
public interface JobPolicy {
    JobPolicy UNRESTRICTED = new JobPolicy() {
        @Override
        public <T> T createJobWithinQuota(JobSubmission submission, Supplier<T> creator) {
            return creator.get();
        }

        @Override
        public UserRole limitRole(String user, UserRole role) {
            return role;
        }

        @Override
        public Set<String> updateGroups(String user, Set<String> groups) {
            return groups;
        }
    };

    /** Runs {@code creator}, or throws LIMIT_EXCEEDED if the user may have no further job. */
    <T> T createJobWithinQuota(JobSubmission submission, Supplier<T> creator);

    /** Returns the role with which a job is planned now, if it was started with {@code role}. */
    UserRole limitRole(String user, UserRole role);

    /** Returns the groups with which a job is planned now, if it was started with {@code groups}. */
    Set<String> updateGroups(String user, Set<String> groups);
}
