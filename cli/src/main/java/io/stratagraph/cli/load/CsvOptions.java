package io.stratagraph.cli.load;

import java.nio.charset.Charset;

/**
 * How to read what a file leaves ambiguous.
 *
 * @param defaultCharset the encoding of a file without a byte order mark
 * @param keepsEmptyStrings whether {@code ""} is the empty string even in a file whose whole header is quoted
 */
record CsvOptions(Charset defaultCharset, boolean keepsEmptyStrings) {}
