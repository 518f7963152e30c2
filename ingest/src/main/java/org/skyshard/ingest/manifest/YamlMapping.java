package org.skyshard.ingest.manifest;

import com.google.common.collect.Maps;
import java.io.StringWriter;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/** A YAML mapping with a fixed set of keys, whose errors name their line and column. A null value is an absent one. */
final class YamlMapping {
    private final String fileName;
    private final ManifestValue subject;
    private final Map<String, Node> values = new HashMap<>();
    private final Set<String> ownKeys;

    /** The keys whose values {@link #inheritValue} derived from another table. No manifest declared them. */
    private final Set<String> derivedKeys = new HashSet<>();

    /** {@code description} names the mapping in errors, for example "a table". */
    YamlMapping(String fileName, Node node, String description, List<String> allowedKeys) {
        this.fileName = fileName;
        subject = new ManifestValue(description, formatLocation(fileName, node.getStartMark()));
        if (!(node instanceof MappingNode mapping)) {
            throw subject.createError(
                    description + " must be a mapping with keys among " + String.join(", ", allowedKeys));
        }
        for (NodeTuple entry : mapping.getValue()) {
            ManifestValue key = toScalar(entry.getKeyNode(), "a key");
            if (!allowedKeys.contains(key.text())) {
                throw key.createError("unknown key '" + key.text() + "' in " + description + "; expected one of "
                        + String.join(", ", allowedKeys));
            }
            if (values.put(key.text(), entry.getValueNode()) != null) {
                throw key.createError("duplicate key '" + key.text() + "'");
            }
        }
        values.values().removeIf(value -> value.getTag().equals(Tag.NULL));
        ownKeys = Set.copyOf(values.keySet());
    }

    static String formatLocation(String fileName, Mark mark) {
        return fileName + ", line " + (mark.getLine() + 1) + ", column " + (mark.getColumn() + 1);
    }

    @Nullable
    ManifestValue findScalar(String key) {
        Node value = values.get(key);
        return value == null ? null : toScalar(value, key);
    }

    /** Keeps the whitespace of a quoted value, such as a tab. */
    @Nullable
    ManifestValue findUnstrippedScalar(String key) {
        return values.get(key) instanceof ScalarNode scalar
                ? new ManifestValue(scalar.getValue(), formatLocation(fileName, scalar.getStartMark()))
                : findScalar(key);
    }

    /** Gives an absent {@code key} the value of {@code sourceKey} in {@code source}, if that has one. */
    void inheritValue(String key, YamlMapping source, String sourceKey) {
        Node value = source.values.get(sourceKey);
        if (value != null && values.putIfAbsent(key, value) == null) {
            derivedKeys.add(key);
        }
    }

    /** Replaces the value of {@code key} by that in {@code source}. */
    void replaceValue(String key, YamlMapping source) {
        values.remove(key);
        inheritValue(key, source, key);
    }

    boolean isList(String key) {
        return values.get(key) instanceof SequenceNode;
    }

    @Nullable
    String findText(String key) {
        ManifestValue value = findScalar(key);
        return value == null ? null : value.text();
    }

    ManifestValue getScalar(String key) {
        return toScalar(getNode(key), key);
    }

    /** Returns a list's items, a single value as a list of one, and an absent value as an empty list. */
    List<Node> findItems(String key) {
        return values.containsKey(key) ? getItems(key) : List.of();
    }

    List<Node> getItems(String key) {
        Node value = getNode(key);
        return value instanceof SequenceNode sequence ? sequence.getValue() : List.of(value);
    }

    ManifestValue toScalar(Node node, String description) {
        String location = formatLocation(fileName, node.getStartMark());
        if (node instanceof ScalarNode scalar) {
            return new ManifestValue(scalar.getValue().strip(), location);
        }
        throw new ManifestValue("", location).createError(description + " must be a single value");
    }

    /** Returns the items of a list that must not be empty, or a single value as a list of one. */
    List<ManifestValue> toScalars(Node node, String itemDescription) {
        List<Node> items = node instanceof SequenceNode sequence ? sequence.getValue() : List.of(node);
        if (items.isEmpty()) {
            throw new ManifestValue("", formatLocation(fileName, node.getStartMark()))
                    .createError("the list is empty, but needs " + itemDescription);
        }
        return items.stream().map(item -> toScalar(item, itemDescription)).toList();
    }

    SkyshardException createError(String problem) {
        return subject.createError(problem);
    }

    private Node getNode(String key) {
        Node value = values.get(key);
        if (value == null) {
            throw createError(subject.text() + " lacks the required key '" + key + "'");
        }
        return value;
    }

    /** Adds the values of {@code defaults} for the keys that this mapping lacks, other than {@code excludedKeys}. */
    void addDefaults(YamlMapping defaults, Collection<String> excludedKeys) {
        Maps.filterKeys(defaults.values, key -> !excludedKeys.contains(key)).forEach(values::putIfAbsent);
    }

    boolean isInherited(String key) {
        return containsKey(key) && !ownKeys.contains(key);
    }

    boolean containsKey(String key) {
        return values.containsKey(key);
    }

    /** Returns the mapping as a YAML document with sorted keys, without {@code derivedKeys}. */
    String formatYaml(Collection<String> excludedKeys) {
        Yaml yaml = new Yaml();
        List<NodeTuple> entries = new TreeMap<>(values)
                .entrySet().stream()
                        .filter(entry ->
                                !excludedKeys.contains(entry.getKey()) && !derivedKeys.contains(entry.getKey()))
                        .map(entry -> new NodeTuple(yaml.represent(entry.getKey()), entry.getValue()))
                        .toList();
        StringWriter text = new StringWriter();
        yaml.serialize(new MappingNode(Tag.MAP, entries, DumperOptions.FlowStyle.BLOCK), text);
        return text.toString();
    }
}
