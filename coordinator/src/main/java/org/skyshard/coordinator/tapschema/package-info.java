/** The published description of the releases, as TAP_SCHEMA tables and for VOSI. */
package org.skyshard.coordinator.tapschema;
