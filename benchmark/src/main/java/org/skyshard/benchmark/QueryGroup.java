package org.skyshard.benchmark;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The parts of the workload. A scan group's weight is its count among 80 scans; an interactive group's is a percentage. */
enum QueryGroup {
    OBJECT("object", 29),
    OBJECT_EXTRACTION("object", 3),
    DETECTION("detection", 7),
    LIGHT_CURVE("detection", 8),
    DETECTION_EXTRACTION("detection", 1),
    OBJECT_JOIN("join", 14),
    VISIT_JOIN("join", 9),
    JOIN_EXTRACTION("join", 1),
    NEIGHBOR("neighbor", 8),
    /** Runs beside the list, on a wide release. */
    REGIONAL("regional", 0),
    /** These five run beside the list, with the option {@code selective}. */
    SELECTIVE_JOIN("selective_join", 0),
    ONE_VISIT("one_visit", 0),
    ONE_NIGHT("one_night", 0),
    ROBUST_STATISTICS("robust_statistic", 0),
    UPLOADED_IDS("uploaded_ids", 0),
    ID_ROW("", 30),
    ID_LIST("", 7),
    ID_LIGHT_CURVE("", 20),
    CONE("", 24),
    POLYGON("", 10),
    REGION_JOIN("", 8),
    REPLICATED("", 1);

    private final String scanClass;
    private final int weight;

    QueryGroup(String scanClass, int weight) {
        this.scanClass = scanClass;
        this.weight = weight;
    }

    static List<QueryGroup> getScanGroups() {
        return Arrays.stream(values())
                .filter(group -> !group.scanClass.isEmpty() && group.weight > 0)
                .toList();
    }

    static List<QueryGroup> getSelectiveGroups() {
        return List.of(SELECTIVE_JOIN, ONE_VISIT, ONE_NIGHT, ROBUST_STATISTICS, UPLOADED_IDS);
    }

    static List<QueryGroup> getInteractiveGroups() {
        return Arrays.stream(values())
                .filter(group -> group.scanClass.isEmpty())
                .toList();
    }

    /** Returns the class under which the group is selected and reported. */
    String getClassName() {
        return scanClass.isEmpty() ? name().toLowerCase(Locale.ROOT) : scanClass;
    }

    /** Returns the classes that select the group. Joins with {@code visit} are also a class of their own. */
    List<String> getSelectingClassNames() {
        return this == VISIT_JOIN ? List.of(scanClass, "visit_join") : List.of(getClassName());
    }

    int getWeight() {
        return weight;
    }

    boolean isExtraction() {
        return this == OBJECT_EXTRACTION || this == DETECTION_EXTRACTION || this == JOIN_EXTRACTION;
    }

    boolean hasIds() {
        return this == ID_ROW || this == ID_LIST || this == ID_LIGHT_CURVE;
    }

    boolean hasRegion() {
        return this == CONE || this == POLYGON || this == REGION_JOIN;
    }
}
