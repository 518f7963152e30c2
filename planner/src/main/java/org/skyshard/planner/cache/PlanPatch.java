package org.skyshard.planner.cache;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.expression.Literals;
import org.skyshard.plan.Call;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Filter;
import org.skyshard.plan.Literal;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.plan.Stage;

/** Copies a message of a plan with some literals and constraints replaced. It shares all other parts with the original. */
interface PlanPatch {
    /** The keys of {@code replacements} are the Long, Double or String values of literals, and constraints. */
    Message applyReplacements(Map<Object, Object> replacements);

    /** {@code index} is ignored unless the field is repeated. */
    record FieldPatch(FieldDescriptor field, int index, PlanPatch patch) {}

    /** Returns null if the message has none of the keys. */
    static @Nullable PlanPatch createPatch(Message message, Set<Object> keys) {
        if (message instanceof ScanConstraint) {
            return keys.contains(message)
                    ? replacements -> (Message) Objects.requireNonNull(replacements.get(message))
                    : null;
        } else if (message instanceof Literal literal) {
            Object key = switch (literal.getValueCase()) {
                case LONG_VALUE -> literal.getLongValue();
                case DOUBLE_VALUE -> literal.getDoubleValue();
                case STRING_VALUE -> literal.getStringValue();
                default -> literal;
            };
            return keys.contains(key) ? replacements -> Literals.toLiteral(replacements.get(key)) : null;
        }
        List<FieldPatch> patches = new ArrayList<>();
        message.getAllFields().forEach((field, value) -> {
            List<?> elements = value instanceof List<?> list ? list : List.of(value);
            for (int index = 0; index < elements.size() && elements.get(index) instanceof Message element; index++) {
                PlanPatch patch = createPatch(element, keys);
                if (patch != null) {
                    patches.add(new FieldPatch(field, index, patch));
                }
            }
        });
        return patches.isEmpty() ? null : replacements -> patchFields(message, patches, replacements);
    }

    private static Message patchFields(Message message, List<FieldPatch> patches, Map<Object, Object> replacements) {
        Message.Builder builder = message.toBuilder();
        for (FieldPatch patch : patches) {
            Message value = patch.patch().applyReplacements(replacements);
            setField(builder, patch, value);
        }
        return builder.build();
    }

    /** The most frequent fields avoid reflection. */
    private static void setField(Message.Builder builder, FieldPatch patch, Message value) {
        if (builder instanceof Call.Builder call && value instanceof Expression argument) {
            call.setArguments(patch.index(), argument);
        } else if (builder instanceof Expression.Builder expression && value instanceof Call call) {
            expression.setCall(call);
        } else if (builder instanceof Expression.Builder expression && value instanceof Literal literal) {
            expression.setLiteral(literal);
        } else if (builder instanceof PlanNode.Builder node && value instanceof PlanNode input) {
            node.setInputs(patch.index(), input);
        } else if (builder instanceof PlanNode.Builder node && value instanceof Filter filter) {
            node.setFilter(filter);
        } else if (builder instanceof Filter.Builder filter && value instanceof Expression condition) {
            filter.setCondition(condition);
        } else if (builder instanceof Stage.Builder stage && value instanceof PlanNode root) {
            stage.setRoot(root);
        } else if (builder instanceof Stage.Builder stage && value instanceof ScanConstraint constraint) {
            stage.setConstraints(patch.index(), constraint);
        } else if (builder instanceof QueryPlan.Builder plan && value instanceof Stage stage) {
            plan.setStages(patch.index(), stage);
        } else if (patch.field().isRepeated()) {
            builder.setRepeatedField(patch.field(), patch.index(), value);
        } else {
            builder.setField(patch.field(), value);
        }
    }
}
