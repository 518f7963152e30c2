package org.skyshard.common;

/** The SQL types. Ordinals are part of the plan and batch formats: append only. */
public enum DataType {
    BOOLEAN,
    SMALLINT,
    INTEGER,
    BIGINT,
    REAL,
    DOUBLE,
    VARCHAR,
    /** Microseconds since 1970-01-01T00:00:00, without a time zone. */
    TIMESTAMP,
    /** DECIMAL(38,0), as a 128-bit integer. */
    DECIMAL,
    /** Serialized aggregate states; never visible to users. */
    BINARY
}
