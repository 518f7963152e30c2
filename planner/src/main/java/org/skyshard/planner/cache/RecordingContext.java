package org.skyshard.planner.cache;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.planner.api.ObjectType;
import org.skyshard.planner.api.PlanningContext;

/** Records what a plan has learned from its context: the visible releases and catalogs, their schemas, and the cluster's size. */
final class RecordingContext implements PlanningContext {
    private final PlanningContext context;
    private final List<Predicate<PlanningContext>> checks = new ArrayList<>();
    private boolean reusable = true;

    RecordingContext(PlanningContext context) {
        this.context = context;
    }

    /** Returns false if the plan depends on a table or a seed that belongs to one query or user. */
    boolean isReusable() {
        return reusable;
    }

    /**
     * Returns a check of each call, which repeats it in another context. Up to the first that fails, they make the calls that
     * planning would make, and so pin the same releases.
     */
    List<Predicate<PlanningContext>> getChecks() {
        return List.copyOf(checks);
    }

    private <T> T recordCall(Function<PlanningContext, T> call) {
        T result = call.apply(context);
        checks.add(other -> Objects.equals(result, call.apply(other)));
        return result;
    }

    @Override
    public List<String> getReleaseNames() {
        return recordCall(PlanningContext::getReleaseNames);
    }

    @Override
    public ReleaseSchema pinRelease(@Nullable String name) {
        return recordCall(target -> target.pinRelease(name));
    }

    @Override
    public List<AttachedTable> getAttachedTables(String schemaName) {
        List<AttachedTable> tables = recordCall(target -> target.getAttachedTables(schemaName));
        reusable &= tables.isEmpty();
        return tables;
    }

    @Override
    public List<String> getCatalogNames() {
        return recordCall(PlanningContext::getCatalogNames);
    }

    @Override
    public ReleaseSchema pinCatalog(String name) {
        return recordCall(target -> target.pinCatalog(name));
    }

    @Override
    public AttachedTable pinUserObject(ObjectType type, String schemaName, String name) {
        reusable = false;
        return context.pinUserObject(type, schemaName, name);
    }

    @Override
    public @Nullable ReleaseSchema pinUserCatalog(String schemaName, String name) {
        reusable = false;
        return context.pinUserCatalog(schemaName, name);
    }

    @Override
    public ReleaseSchema pinParentRelease(ReleaseSchema catalog) {
        reusable = false;
        return context.pinParentRelease(catalog);
    }

    @Override
    public List<ColumnSchema> listInsertColumns(String tableName) {
        reusable = false;
        return context.listInsertColumns(tableName);
    }

    @Override
    public double estimateDisplacedCopies(String table) {
        return recordCall(target -> target.estimateDisplacedCopies(table));
    }

    @Override
    public void checkUpgraded(String operation) {
        recordCall(target -> {
            target.checkUpgraded(operation);
            return operation;
        });
    }

    @Override
    public long getWorkerMemoryBytes() {
        return recordCall(PlanningContext::getWorkerMemoryBytes);
    }

    @Override
    public boolean hasOutdatedNodes() {
        return recordCall(PlanningContext::hasOutdatedNodes);
    }

    @Override
    public int getWorkerCount() {
        return recordCall(PlanningContext::getWorkerCount);
    }

    @Override
    public int getCoreCount() {
        return recordCall(PlanningContext::getCoreCount);
    }

    @Override
    public long getRandomSeed() {
        reusable = false;
        return context.getRandomSeed();
    }
}
