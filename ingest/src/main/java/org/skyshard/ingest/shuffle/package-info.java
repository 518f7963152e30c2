/** The stored output of finished units, which is both the shuffle and the record that lets a load resume. */
package org.skyshard.ingest.shuffle;
