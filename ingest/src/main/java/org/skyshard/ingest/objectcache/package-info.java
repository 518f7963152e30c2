/** The workers' shared disk cache of a load's input objects. */
package org.skyshard.ingest.objectcache;
