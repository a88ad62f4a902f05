# `select(key).by(count())` invented a row for a traverser without the key

- **Found by:** an independent model that tested queries.
- **How it showed:** An account without a card was returned with `card: 0`.
- **Cause:** The selection and its modulator were one child plan, so the reduction ran on no input.
- **Fix:** A modulator with a reduction is a child plan of its own, which runs only for a selected value.
- **Cost:** One more child plan for such a modulator.
- **Test:** `QuerySemanticsTest`, cases "select() drops a traverser".
