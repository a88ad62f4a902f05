# The .NET driver's decimals were stored as other numbers, and its sets were compared whole

Found by an independent model that tested the drivers.

- **How it showed.** With default settings, `200m / 3` was stored as -12.56. A result with more than 28 decimal places was read as 0.
  Over GraphSON, `P.Without(hashSet)` passed every value, so a `drop()` deleted what the query meant to keep.
- **Cause.** The driver's GraphBinary serializer reads the 96-bit mantissa as signed, and its deserializer multiplies by 10^-scale as a `decimal`.
  `P.Within` unwraps only a non-generic `ICollection`, which `HashSet<T>` is not, so it sends a list that holds the set.
- **Fix.** `DotNetValues`. A GraphBinary decimal with more than 20 significant digits is refused, also in bindings, map keys and strategies.
  Results are rounded to scale 28. Over GraphSON, a lone collection in `within` or `without` is refused.
- **Rejected.** Unwrapping that collection. A `HashSet<string>` arrives as an untyped array, just like a list that is meant as the only member,
  and a `HashSet<Guid>` as strings that equal no UUID.
- **Not possible.** Restoring the number: each overflowed mantissa is also the correct encoding of another decimal. The check therefore
  misses a mantissa within 10^20 of 2^96, such as that of `decimal.MaxValue`, which has the same bytes as `-1m`.
- **Cost.** A correctly sent decimal of 21 to 29 digits, such as `100m / 3`, is refused too.
- **Tests.** `DriverArgumentCheckTest.refusesADecimalOfDotNetThatMayHaveOverflowed` and `refusesASetOfDotNetThatArrivesAsOneMember`;
  `DriverValuesTest.roundsADecimalToTheScaleThatDotNetReads`.
