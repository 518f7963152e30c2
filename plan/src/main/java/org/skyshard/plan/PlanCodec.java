package org.skyshard.plan;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Parses plans, which nest two messages for each SQL operator and so exceed protobuf's default limit of 100. */
public final class PlanCodec {
    private static final int RECURSION_LIMIT = 4000;

    private PlanCodec() {}

    public static Stage parseStage(ByteString bytes) {
        return parseMessage(Stage.parser(), bytes);
    }

    public static QueryPlan parsePlan(ByteString bytes) {
        return parseMessage(QueryPlan.parser(), bytes);
    }

    private static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.setRecursionLimit(RECURSION_LIMIT);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            throw new SkyshardException(ErrorCode.INTERNAL, "malformed plan: " + e.getMessage(), e);
        }
    }
}
