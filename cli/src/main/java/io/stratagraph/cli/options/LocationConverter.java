package io.stratagraph.cli.options;

import io.stratagraph.client.files.LocalLocation;
import io.stratagraph.client.files.Location;
import io.stratagraph.client.files.S3Location;
import io.stratagraph.server.CommandSyntax;
import picocli.CommandLine;

/** Takes a local path or {@code s3://BUCKET/PATH}. */
public final class LocationConverter implements CommandLine.ITypeConverter<Location> {
    @Override
    public Location convert(String argument) {
        S3Location url = S3Location.tryParse(argument);
        if (url != null) {
            return url;
        }
        try {
            return new LocalLocation(CommandSyntax.parseLocalPath(argument));
        } catch (CommandLine.TypeConversionException e) {
            throw new CommandLine.TypeConversionException(e.getMessage() + ". For S3, write s3://BUCKET/PATH");
        }
    }
}
