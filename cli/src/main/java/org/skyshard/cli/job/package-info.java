/** The job command. */
package org.skyshard.cli.job;
