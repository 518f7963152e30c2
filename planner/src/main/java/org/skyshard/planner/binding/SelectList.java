package org.skyshard.planner.binding;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.jspecify.annotations.Nullable;
import org.skyshard.planner.geometry.Geometry;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.syntax.SqlErrors;

/** The items of a select list, with stars expanded. */
final class SelectList {
    /** An expression, or a field that a star stands for. {@code index} is -1 for an expression outside the list. */
    record Item(
            int index,
            String name,
            @Nullable SqlNode node,
            @Nullable Field field) {}

    /** A bound item. {@code source} supplies the annotations of a column reference, or the derived ones of an expression. */
    record Output(
            String name,
            Scalar value,
            @Nullable Geometry geometry,
            @Nullable Field source) {
        /** Equal geometries can have different enclosing circles, so a grouping cannot keep them. */
        Output removeEnclosingCircle() {
            return geometry == null ? this : new Output(name, value, geometry.withEnclosingCircle(null), source);
        }
    }

    private final ExpressionBinder expressions;
    private final List<Item> items = new ArrayList<>();

    SelectList(ExpressionBinder expressions, List<SqlNode> nodes) {
        this.expressions = expressions;
        for (SqlNode node : nodes) {
            if (node instanceof SqlIdentifier identifier && identifier.isStar()) {
                expandStar(identifier);
            } else if (node.getKind() == SqlKind.AS) {
                SqlNode expression = ((SqlCall) node).operand(0);
                SqlIdentifier alias = ((SqlCall) node).operand(1);
                expressions
                        .getScope()
                        .aliases
                        .computeIfAbsent(Scope.normalizeName(alias.getSimple()), _ -> new ArrayList<>())
                        .add(new Scope.Alias(alias, expression));
                items.add(new Item(items.size(), alias.getSimple(), expression, null));
            } else {
                items.add(new Item(items.size(), deriveName(node), node, null));
            }
        }
    }

    List<Item> getItems() {
        return items;
    }

    Output bindItem(Item item) {
        Output key = expressions.getKeyReferences().findOutput(item);
        return key != null ? key : bindExpression(item);
    }

    private Output bindExpression(Item item) {
        SqlNode node = item.node();
        if (node == null) {
            Field field = Objects.requireNonNull(item.field());
            return new Output(item.name(), field.column(), field.geometry(), field);
        }
        Scalar value = expressions.bind(node);
        Field source = node instanceof SqlIdentifier identifier ? expressions.findField(identifier) : null;
        if (source != null && source.column() == value) {
            // An unaliased column keeps the letter case of its definition.
            boolean aliased = expressions.getScope().getAliases(item.name()).stream()
                    .anyMatch(alias -> alias.expression() == node);
            boolean named = aliased || !item.name().equalsIgnoreCase(source.getName());
            String name = named ? item.name() : source.getName();
            return new Output(
                    name,
                    value,
                    source.geometry(),
                    FieldAnnotations.renameField(
                            source, name, expressions.getScope().getVisibleFields()));
        }
        if (source == null && (node instanceof SqlIdentifier || node.isA(SqlKind.QUERY))) {
            Field origin = expressions.findSource(node, value);
            Field renamed = origin == null
                    ? null
                    : FieldAnnotations.renameField(
                            origin, item.name(), expressions.getScope().getVisibleFields());
            if (renamed != null) {
                return new Output(
                        item.name(),
                        value,
                        expressions.findGeometry(node),
                        renamed.withAngleFacts(new AngleChecker(expressions).deriveFieldFacts(node))
                                .withDecimalScale(new DecimalBinder(expressions).deriveFieldScale(node)));
            }
        }
        String unit = new UnitBinder(expressions).deriveUnit(node);
        Field derived = Objects.requireNonNullElseGet(
                        expressions.findSource(node, value), () -> Field.create("", new Column(value.type())))
                .withAngleFacts(new AngleChecker(expressions).deriveFieldFacts(node))
                .withDecimalScale(new DecimalBinder(expressions).deriveFieldScale(node));
        return unit.isEmpty()
                ? new Output(item.name(), value, source == null ? expressions.findGeometry(node) : null, derived)
                : new Output(
                        item.name(),
                        value,
                        null,
                        derived.withAnnotations(unit, derived.schema().ucd(), ""));
    }

    /** Returns the item whose position an integer literal gives; null for any other node. */
    @Nullable
    Item findByOrdinal(SqlNode node) {
        if (!(node instanceof SqlNumericLiteral literal && literal.isExact())) {
            return null;
        }
        BigDecimal position = expressions.getQueries().getText().getNumber(literal);
        if (position.signum() <= 0 || position.doubleValue() > items.size()) {
            throw SqlErrors.create(
                    node,
                    "position " + position + " is not in the select list, which has " + items.size() + " item(s)");
        }
        return items.get(position.intValue() - 1);
    }

    /** Returns the item that an unqualified identifier names; null if there is none, and for any other node. */
    @Nullable
    Item findByName(SqlNode node) {
        if (!(node instanceof SqlIdentifier identifier && identifier.isSimple())) {
            return null;
        }
        List<Item> matches = items.stream()
                .filter(item -> item.name().equalsIgnoreCase(identifier.getSimple()))
                .toList();
        if (matches.stream().noneMatch(item -> item.name().equals(identifier.getSimple()))
                && selectsColumnByCase(identifier)) {
            return null;
        }
        if (matches.size() > 1
                && matches.stream()
                                .map(item -> bindItem(item).value())
                                .distinct()
                                .count()
                        > 1) {
            matches = matches.stream()
                    .filter(item -> item.name().equals(identifier.getSimple()))
                    .toList();
            if (matches.size() != 1) {
                throw SqlErrors.create(node, "output column " + identifier + " is ambiguous");
            }
        }
        return matches.isEmpty() ? null : matches.getFirst();
    }

    /**
     * Returns true if {@code identifier} has exactly the name of a column, and its letter case is significant: the column's table
     * also has the name in another case, or it is quoted and no unquoted alias folds to it.
     */
    private boolean selectsColumnByCase(SqlIdentifier identifier) {
        Scope scope = expressions.getScope();
        String name = identifier.getSimple();
        List<Field> variants = scope.fields.stream()
                .filter(field -> field.getName().equalsIgnoreCase(name))
                .toList();
        boolean isQuoted = identifier.isComponentQuoted(0)
                && scope.getAliases(name).stream()
                        .noneMatch(
                                alias -> !alias.name().isComponentQuoted(0) && name.equals(Scope.normalizeName(name)));
        return variants.stream()
                .filter(field -> field.getName().equals(name))
                .anyMatch(field -> isQuoted
                        || variants.stream()
                                .anyMatch(other -> !other.getName().equals(name)
                                        && other.qualifier().equals(field.qualifier())));
    }

    private void expandStar(SqlIdentifier star) {
        List<String> qualifier = star.names.subList(0, star.names.size() - 1);
        int previousCount = items.size();
        for (Field field : expressions.getScope().fields) {
            if (field.matchesQualifier(qualifier)) {
                items.add(new Item(items.size(), field.getName(), null, field));
            }
        }
        if (items.size() == previousCount) {
            throw SqlErrors.create(
                    star,
                    qualifier.isEmpty()
                            ? "SELECT * needs a FROM clause"
                            : "no table is named " + String.join(".", qualifier) + " here");
        }
    }

    private static String deriveName(SqlNode node) {
        if (node instanceof SqlIdentifier identifier) {
            return identifier.names.getLast();
        }
        return switch (node.getKind()) {
            case OVER, FILTER, WITHIN_GROUP -> deriveName(((SqlCall) node).operand(0));
            default -> {
                String name = ExpressionBinder.getFunctionName(node);
                yield name.isEmpty() ? "expression" : Scope.normalizeName(name) + "_value";
            }
        };
    }
}
