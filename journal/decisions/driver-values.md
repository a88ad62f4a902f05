# Values that a client cannot read

## Problem

On 0.1.0, Python, Go, .NET and JavaScript 3.7 failed on a loaded date, or returned a string or a dictionary. Probing found more:

| Input | Result |
| --- | --- |
| `groupCount()` of 1, 1L and 1 in Python; the same kind in JavaScript | `{1: 1}` |
| `aggregate('x').cap('x')` of 1, 1 and 2 as plain JSON | `[1,2,2,1]` |
| `query` with `1e400M` | `"Infinity"` |
| The id 2^53 + 1 in JavaScript | 2^53 |

## Options

- **Dates.** Every driver reads `Date`, but sending it to all loses offsets and breaks casts in 3.8 programs. So the user agent
  decides. The guess that it always names the driver was wrong: JavaScript sends `navigator.userAgent` where that exists.
- **Map keys.** Renaming a key invents data, and merging values is right only for counts. The request is refused.
- **Vertex property ids.** Shortening them only for JavaScript would make `hasId()` depend on the client. Shortening every
  stored id would change supplied ones. The hash is a bijection, so inverting it recognizes the ids that 0.1.0 derived and stored.
