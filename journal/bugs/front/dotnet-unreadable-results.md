# A result that the .NET driver cannot read failed other requests

- **Found by:** an independent model that tested the drivers.
- **How it showed:** One `profile()` or `tree()` made concurrent writes raise, although they were applied.
- **Cause:** The driver closes a connection, which its requests share, when it cannot decode a response.
- **Fix:** Over GraphBinary, trees and profiles are sent as collections, and long decimals are rounded. `DotNetValues.checkResults` refuses the other
  values that the driver's deserializers reject.
- **Cost:** A response to .NET is traversed once more.
- **Tests:** `DriverValuesTest.refusesAResultForWhichDotNetClosesItsConnection` and `sendsATreeAndAProfileToDotNetAsCollections`.
