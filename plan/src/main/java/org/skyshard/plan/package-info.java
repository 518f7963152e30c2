/** The versioned plan format that coordinators send to workers. */
package org.skyshard.plan;
