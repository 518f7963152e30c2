/** The YAML manifest that describes the files of a release. */
package org.skyshard.ingest.manifest;
