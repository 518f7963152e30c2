/** The definition and validation of every node setting. */
package org.skyshard.cluster.setting;
