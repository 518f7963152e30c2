package org.skyshard.cluster.setting;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;
import java.util.Optional;

/** The {@code --set NAME=VALUE} options of a node. An unknown name or an invalid value fails with INVALID_INPUT. */
public record Settings(Map<String, String> values) {
    public static final Settings EMPTY = new Settings(Map.of());

    public Settings {
        values = ImmutableSortedMap.copyOf(values);
        validateValues(values);
    }

    public static void validateValues(Map<String, String> values) {
        values.forEach((name, text) -> NodeSettings.getSetting(name).parseValue(text));
    }

    /** Returns the value or the default, which must not be a description. */
    public <T> T getValue(Setting<T> setting) {
        return setting.parseValue(values.getOrDefault(setting.name(), setting.defaultValue()));
    }

    public <T> Optional<T> findValue(Setting<T> setting) {
        return Optional.ofNullable(values.get(setting.name())).map(setting::parseValue);
    }
}
