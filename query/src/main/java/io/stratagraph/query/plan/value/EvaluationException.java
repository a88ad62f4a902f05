package io.stratagraph.query.plan.value;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import java.util.Objects;

/** A step cannot process the value of one traverser. */
public final class EvaluationException extends StratagraphException {
    private static final long serialVersionUID = 1L;

    public EvaluationException(String detail) {
        super(ErrorCode.INVALID_REQUEST, detail);
    }

    /** Converts the failure of a function on values. TinkerPop's report a wrong operand with any runtime exception. */
    public static EvaluationException convert(RuntimeException failure) {
        return new EvaluationException(
                failure instanceof StratagraphException known
                        ? known.getDetail()
                        : Objects.requireNonNullElse(
                                failure.getMessage(), failure.getClass().getSimpleName()));
    }
}
