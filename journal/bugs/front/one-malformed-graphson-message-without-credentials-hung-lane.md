# One malformed GraphSON message without credentials hung a lane

Found by an independent model that tested the use of libraries.

**Symptom.** A 300-byte WebSocket message with a malformed `tinker:graph` value kept a lane spinning until the front server
was restarted.

**Cause.** Requests were read by TinkerPop's mapper, whose deserializer loops until a token that never comes. The first 4 KiB
of each message went through it before the login, and so did the body of every refused HTTP request.

**Fix.** Before the login, `WireFormat.decodeHeader` reads only the request id, the operation and a SASL response. After it,
`GraphSonDecoder` reads the JSON in one pass and converts each typed value from a fixed list, that of GraphBinary. The mapper
now only writes responses.

**Cost.** The server has its own code for the request types of GraphSON, which must follow new TinkerPop releases.

**Test.** `GraphSonDecoderTest.refusesAValueAndNamesItsType`, `WireFormatTest.decodesTheHeaderOfAnyPrefixWithoutTheQuery`.
