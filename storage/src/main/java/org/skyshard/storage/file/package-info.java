/** Open files and their cache. */
package org.skyshard.storage.file;
