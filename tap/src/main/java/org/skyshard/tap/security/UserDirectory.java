package org.skyshard.tap.security;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The accounts, groups and quotas of one version of the configuration file. Immutable. */
public final class UserDirectory {
    private final Map<String, Account> accountsByName = new HashMap<>();
    private final Map<String, Account> accountsByTokenHash = new HashMap<>();
    private final SetMultimap<String, String> groupNamesByMember = HashMultimap.create();
    private final Map<String, Group> groups;
    private final Quota defaultQuota;
    private final Map<String, Quota> userQuotas;

    public UserDirectory(
            List<Account> accounts, Map<String, Group> groups, Quota defaultQuota, Map<String, Quota> userQuotas) {
        for (Account account : accounts) {
            if (accountsByName.put(account.name(), account) != null
                    || (account.tokenSha256() != null
                            && accountsByTokenHash.put(account.tokenSha256(), account) != null)) {
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT, "user " + account.name() + " repeats another user's name or token");
            }
        }
        groups.forEach((name, group) -> group.members().forEach(member -> groupNamesByMember.put(member, name)));
        this.groups = groups;
        this.defaultQuota = defaultQuota;
        this.userQuotas = userQuotas;
    }

    boolean hasAccounts() {
        return !accountsByName.isEmpty();
    }

    @Nullable
    Account findAccount(String name) {
        return accountsByName.get(name);
    }

    @Nullable
    Account findTokenAccount(String token) {
        return accountsByTokenHash.get(Passwords.hashToken(token));
    }

    /** Returns {@code claimedGroups} and the groups that list the user. */
    Set<String> listGroups(String userName, Set<String> claimedGroups) {
        return Set.copyOf(Sets.union(claimedGroups, groupNamesByMember.get(userName)));
    }

    /** Each limit is the user's own, or else the largest one of the groups, or else the default. */
    Quota getQuota(String userName, Set<String> groupNames) {
        Quota groupQuota = findGroups(groupNames)
                .map(Group::quota)
                .filter(Objects::nonNull)
                .reduce(Quota.UNLIMITED, Quota::takeLargerLimits);
        return Objects.requireNonNullElse(userQuotas.get(userName), Quota.UNLIMITED)
                .withDefaults(groupQuota)
                .withDefaults(defaultQuota);
    }

    /** Returns the largest weight of the groups, or 1 if none has one. */
    double getWeight(Set<String> groupNames) {
        return findGroups(groupNames)
                .map(Group::weight)
                .filter(Objects::nonNull)
                .max(Double::compare)
                .orElse(1.0);
    }

    private Stream<Group> findGroups(Set<String> names) {
        return names.stream().map(groups::get).filter(Objects::nonNull);
    }
}
