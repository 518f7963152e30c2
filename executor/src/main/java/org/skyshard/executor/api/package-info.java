/** The types through which a caller runs a fragment, limits its memory and receives its output. */
package org.skyshard.executor.api;
