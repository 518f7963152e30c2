package org.skyshard.plan;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;

/**
 * The plans of a 0.1.0 coordinator, which an upgraded worker runs beside workers of 0.1.0. Their partition hashes and aggregate
 * states are the current ones.
 */
public final class Version2Plans {
    public static final int FORMAT_VERSION = 2;

    private Version2Plans() {}

    /** Returns the stage in the current format that computes the same bits. */
    public static Stage convertStage(Stage stage) {
        return (Stage) convertMessage(stage);
    }

    private static Message convertMessage(Message message) {
        Message.Builder builder = message.toBuilder();
        message.getAllFields().forEach((field, value) -> {
            if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                builder.setField(
                        field,
                        value instanceof List<?> elements
                                ? elements.stream()
                                        .map(element -> convertMessage((Message) element))
                                        .toList()
                                : convertMessage((Message) value));
            }
        });
        return builder instanceof Call.Builder call ? convertCall(call).build() : builder.build();
    }

    private static Call.Builder convertCall(Call.Builder call) {
        return switch (call.getFunction()) {
            case FRAME_LONGITUDE, FRAME_LATITUDE ->
                call.addArguments(createText("ICRS")).addArguments(createText("GALACTIC"));
            case ATAN2 -> call.setFunction(Function.VERSION_2_ATAN2);
            case POWER -> call.setFunction(Function.VERSION_2_POWER);
            case DISTANCE -> call.setFunction(Function.VERSION_2_DISTANCE);
            default -> call;
        };
    }

    private static Expression createText(String text) {
        return Expression.newBuilder()
                .setType(ValueType.VARCHAR)
                .setLiteral(Literal.newBuilder().setStringValue(text))
                .build();
    }
}
