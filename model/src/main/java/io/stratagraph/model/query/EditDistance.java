package io.stratagraph.model.query;

import java.util.Arrays;

/** Compares words, given as code points. An edit is an insertion, a deletion, a substitution or a transposition. */
public final class EditDistance {
    public static final int MAX_EDIT_COUNT = 2;

    private EditDistance() {}

    public static boolean isWithinEdits(int[] left, int[] right, int editCount) {
        return isWithinEdits(left, 0, right, 0, editCount);
    }

    /** Compares the suffixes from the two start offsets, by trying each edit at their first difference. */
    private static boolean isWithinEdits(int[] left, int leftStart, int[] right, int rightStart, int editCount) {
        if (Math.abs((left.length - leftStart) - (right.length - rightStart)) > editCount) {
            return false;
        }
        int commonCount = Arrays.mismatch(left, leftStart, left.length, right, rightStart, right.length);
        int leftNext = leftStart + commonCount + 1;
        int rightNext = rightStart + commonCount + 1;
        if (commonCount < 0 || leftNext > left.length || rightNext > right.length) {
            return true;
        }
        boolean isTransposed = leftNext < left.length
                && rightNext < right.length
                && left[leftNext] == right[rightNext - 1]
                && left[leftNext - 1] == right[rightNext];
        return editCount > 0
                && (isWithinEdits(left, leftNext, right, rightNext, editCount - 1)
                        || isWithinEdits(left, leftNext - 1, right, rightNext, editCount - 1)
                        || isWithinEdits(left, leftNext, right, rightNext - 1, editCount - 1)
                        || (isTransposed && isWithinEdits(left, leftNext + 1, right, rightNext + 1, editCount - 1)));
    }
}
