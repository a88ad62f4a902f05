/** The files that commands read and write, on this machine or in S3. */
package io.stratagraph.client.files;
