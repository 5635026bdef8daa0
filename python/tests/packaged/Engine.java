import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Properties;

/** Runs Debezium with the settings in one file, until its input ends. Each record is a line of a second file. */
public class Engine {
    public static void main(String[] files) throws Exception {
        var settings = new Properties();
        settings.load(Files.newBufferedReader(Path.of(files[0])));
        var engine = DebeziumEngine.create(Json.class).using(settings).notifying(record -> append(Path.of(files[1]), record));
        try (var running = engine.using((isDone, why, error) -> fail(isDone, error)).build()) {
            new Thread(running).start();
            System.in.readAllBytes();
        }
    }

    static void append(Path file, ChangeEvent<String, String> record) {
        var line = "[\"%s\", %s, %s]\n".formatted(record.destination(), record.key(), record.value());
        try {
            Files.writeString(file, line, StandardOpenOption.APPEND);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    static void fail(boolean isDone, Throwable error) {
        if (!isDone) {
            error.printStackTrace();
            Runtime.getRuntime().halt(1);
        }
    }
}
