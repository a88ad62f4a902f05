# What the CSV loader refuses

## Problem

0.1.0 stored a second header row as a vertex and read the rows below it under the first header's columns. It took
`tags[]` for a property name, and stored `16777217` in a `Float` column as 16777216. It also refused files that
neptune-export writes. I compared the loader with Neptune's format page and with neptune-export's `DataType` and
`CsvPropertyGraphPrinter`, which escapes semicolons in vertex labels but not in edge labels.

## Decisions

| Input | Options | Choice |
| --- | --- | --- |
| A second header with other columns | Adopt it; skip it as a bad row; stop | Stop. Adopting misreads the rest of the file if the row was data with the value `~id`, and edges below vertices would need a second pass. Skipping misreads every later row |
| A row with too few fields | Pad it; refuse it | Refuse, and name the first missing column. A field missing in the middle would shift the others |
| A number that its type rounds | Round, as Neptune does; require the exact binary value; require the written digits | The written digits. The exact value would refuse 19.99. Comparing with the shortest decimal form alone would refuse `0.10000000000000001`, which C's `%.17g` writes |
| Punctuation in a column name | Take it as the name; refuse it; require a type | Require a type. `age(Int)` is more likely a mistake than a name, and `mass(kg):Int` still loads |
| `05/12/2001` | Guess from values above 12; refuse | Refuse. A guess would need the whole file before the first row is sent |
| Full-width digits | NFKC; map that block only | The block only. NFKC turns `10²` into 102 |

## Trial

Two sample files were rewritten in 139 ways, as spreadsheets and people save them. One was misread with no message: a totals
row became a vertex with the id `Total`. It is now a bad row if the file has a `~label` column and the row leaves it blank.
Without that column it still loads, since `total` can be a real id. The air-routes data set, 3,749 vertices and 57,645
edges with coordinates as `Double`, loads with no bad row.
