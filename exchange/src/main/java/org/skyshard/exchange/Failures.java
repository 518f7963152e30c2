package org.skyshard.exchange;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.protocol.Failure;

/** Converts failures to and from their message form. */
public final class Failures {
    private Failures() {}

    public static Failure toMessage(SkyshardException exception) {
        return Failure.newBuilder()
                .setCode(exception.getCode().name())
                .setMessage(exception.getMessage())
                .build();
    }

    public static SkyshardException toException(Failure failure) {
        return new SkyshardException(ErrorCode.valueOf(failure.getCode()), failure.getMessage());
    }
}
