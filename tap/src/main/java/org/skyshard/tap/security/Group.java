package org.skyshard.tap.security;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * A group in the configuration file.
 *
 * @param members user names, in addition to the users whose tokens claim the group
 * @param weight each member's share of the scan slots, relative to the 1 of a user without a weight
 * @param quota the limits of each member
 */
public record Group(
        @JsonSetter(nulls = Nulls.AS_EMPTY) Set<String> members,
        @Nullable Double weight,
        @Nullable Quota quota) {
    public Group {
        if (weight != null && !(weight >= 0.001 && weight <= 1000)) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "a group's weight is " + weight + "; expected a number from 0.001 to 1000");
        }
    }
}
