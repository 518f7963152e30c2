package org.skyshard.common.schema;

/** The shapes of ADQL geometries. Their names in lower case are DALI's xtypes. */
public enum GeometryType {
    POINT,
    CIRCLE,
    POLYGON
}
