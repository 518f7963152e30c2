package org.skyshard.planner.function;

import com.google.common.collect.Maps;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.executor.model.ModelSignature;
import org.skyshard.plan.Function;
import org.skyshard.plan.FunctionDefinition;
import org.skyshard.plan.FunctionRegistry;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageModel;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.api.ObjectType;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.InvalidCallException;

/** Binds the calls of PREDICT and PREDICT_ARRAY in one statement, and lists their models in the stages that need them. */
public final class Predictions {
    /** A stage with a slower model would hold back the other scans of a shared pass. */
    private static final long MAXIMUM_SHARED_NANOS_PER_ROW = 50;

    private final PlanningContext context;
    private final Map<String, StageModel> modelsByHash = new TreeMap<>();

    public Predictions(PlanningContext context) {
        this.context = context;
    }

    public Scalar bindCall(Function function, @Nullable SqlNode modelName, List<Scalar> features) {
        List<String> names = modelName instanceof SqlIdentifier name ? name.names : List.of();
        String schemaName = names.size() == 2 ? SchemaNames.findPersonalSchema(names.getFirst()) : null;
        if (schemaName == null) {
            throw new InvalidCallException("expected " + function + "(mydb.MODEL, feature, ...)");
        }
        TableSchema stored = context.pinUserObject(ObjectType.MODEL, schemaName, names.getLast())
                .schema();
        ModelSignature model =
                ModelSignature.parseText(stored.columns().getFirst().description());
        if (features.size() != model.inputCount()) {
            throw new InvalidCallException(
                    "the model " + modelName + " takes " + model.inputCount() + " feature(s), not " + features.size());
        }
        modelsByHash.putIfAbsent(
                model.hash(),
                StageModel.newBuilder()
                        .setHash(model.hash())
                        .setTable(stored.name())
                        .setExpensive(model.nanosPerRow() > MAXIMUM_SHARED_NANOS_PER_ROW)
                        .build());
        List<Scalar> arguments = new ArrayList<>(List.of(Constant.of(model.hash()), Constant.of(model.nanosPerRow())));
        for (Scalar feature : features) {
            arguments.add(
                    switch (feature.type()) {
                        case REAL -> feature;
                        case BOOLEAN -> Scalars.cast(Scalars.cast(feature, ValueType.INTEGER), ValueType.DOUBLE);
                        default -> Coercions.toDouble(function.name(), feature);
                    });
        }
        return new Call(
                function,
                function == Function.PREDICT ? PlanTypes.toValueType(model.resultType()) : ValueType.REAL_ARRAY,
                arguments);
    }

    public QueryPlan addStageModels(QueryPlan plan) {
        if (modelsByHash.isEmpty()) {
            return plan;
        }
        QueryPlan.Builder builder = plan.toBuilder();
        for (Stage.Builder stage : builder.getStagesBuilderList()) {
            Set<String> hashes = new HashSet<>();
            collectHashes(stage.getRoot(), hashes);
            stage.addAllModels(Maps.filterKeys(modelsByHash, hashes::contains).values());
        }
        return builder.build();
    }

    /** {@code value} is a message, a list or a field of a scalar type. */
    private static void collectHashes(Object value, Set<String> hashes) {
        if (value instanceof org.skyshard.plan.Call call
                && FunctionRegistry.getDefinition(call.getFunction()).family() == FunctionDefinition.Family.MODEL) {
            hashes.add(call.getArguments(0).getLiteral().getStringValue());
        }
        Collection<?> children = value instanceof Message message
                ? message.getAllFields().values()
                : value instanceof List<?> list ? list : List.of();
        children.forEach(child -> collectHashes(child, hashes));
    }
}
