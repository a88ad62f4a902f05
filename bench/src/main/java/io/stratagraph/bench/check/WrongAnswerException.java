package io.stratagraph.bench.check;

/** An answer that no state of the graph that the request may have seen produces. */
public final class WrongAnswerException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public WrongAnswerException(String message) {
        super(message, null, false, false);
    }
}
