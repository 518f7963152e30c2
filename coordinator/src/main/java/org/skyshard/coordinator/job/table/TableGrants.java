package org.skyshard.coordinator.job.table;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.coordinator.protocol.PersonalTableList;
import org.skyshard.planner.api.Grantees;

/** The rules of GRANT and REVOKE, on the entries of the {@link TableDirectory}. */
public final class TableGrants {
    private static final int MAXIMUM_GRANTEE_COUNT = 200;
    private static final int RECENT_REVOCATION_COUNT = 32;

    private TableGrants() {}

    /** Returns the grantees that include a caller. Anonymous callers share one user name, to which nothing can be granted. */
    static Set<String> listGrantees(String user, UserRole role, Set<String> groups) {
        Set<String> grantees = new HashSet<>(Set.of(Grantees.PUBLIC));
        if (role != UserRole.ANONYMOUS) {
            grantees.add(Grantees.formatUser(user));
            groups.forEach(group -> grantees.add(Grantees.formatGroup(group)));
        }
        return grantees;
    }

    static List<PersonalTableList.Entry> selectGranted(List<PersonalTableList.Entry> entries, Set<String> grantees) {
        return entries.stream()
                .filter(entry -> entry.getGranteesList().stream().anyMatch(grantees::contains))
                .toList();
    }

    /**
     * A GRANT may run long after its client has given up. It then counts as having run before each REVOKE that has completed since its
     * submission, at which the entry had {@code earlierRevocationCount}.
     */
    public static PersonalTableList.Entry addGrantees(
            PersonalTableList.Entry entry, List<String> grantees, long earlierRevocationCount) {
        long laterCount = entry.getRevocationCount() - earlierRevocationCount;
        List<Long> recent = entry.getRecentRevocationsList();
        if (laterCount > recent.size()) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    laterCount + " grants on " + SchemaNames.MYDB + "." + entry.getName()
                            + " were revoked after this statement was submitted; repeat it if it still applies");
        }
        List<Long> revoked = recent.subList(recent.size() - (int) laterCount, recent.size());
        Set<String> merged = new TreeSet<>(entry.getGranteesList());
        grantees.stream()
                .filter(grantee -> !revoked.contains(hashGrantee(grantee)))
                .forEach(merged::add);
        if (merged.size() > MAXIMUM_GRANTEE_COUNT) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    SchemaNames.MYDB + "." + entry.getName() + " would have " + merged.size()
                            + " grantees; the limit is " + MAXIMUM_GRANTEE_COUNT + ", so grant to a group");
        }
        return entry.toBuilder().clearGrantees().addAllGrantees(merged).build();
    }

    /** Ignores the letter case, so that a misspelled name leaves no access behind. */
    public static PersonalTableList.Entry removeGrantees(PersonalTableList.Entry entry, List<String> grantees) {
        List<Long> hashes = Lists.transform(grantees, TableGrants::hashGrantee);
        Set<Long> revoked = Set.copyOf(hashes);
        List<Long> recent = Stream.concat(entry.getRecentRevocationsList().stream(), hashes.stream())
                .toList();
        return entry.toBuilder()
                .clearGrantees()
                .addAllGrantees(entry.getGranteesList().stream()
                        .filter(grantee -> !revoked.contains(hashGrantee(grantee)))
                        .toList())
                .setRevocationCount(entry.getRevocationCount() + grantees.size())
                .clearRecentRevocations()
                .addAllRecentRevocations(
                        recent.subList(Math.max(0, recent.size() - RECENT_REVOCATION_COUNT), recent.size()))
                .build();
    }

    private static long hashGrantee(String grantee) {
        return Hashing.sha256()
                .hashUnencodedChars(grantee.toLowerCase(Locale.ROOT))
                .asLong();
    }
}
