/** Loading, generating, publishing, verifying, exporting and dropping releases. */
package org.skyshard.coordinator.release;
