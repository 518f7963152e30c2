/** The synthetic Hollis catalog. Every value is a function of the options, so any part can be generated alone. */
package org.skyshard.ingest.generator;
