# Template: peer.sh substitutes the address, the port and the directory.
host: @ADDRESS@
port: @GREMLIN_PORT@
evaluationTimeout: 30000
threadPoolWorker: 2
gremlinPool: 64
maxContentLength: 1048576
resultIterationBatchSize: 128
channelizer: org.apache.tinkerpop.gremlin.server.channel.WebSocketChannelizer
graphs: {graph: @DIRECTORY@/janusgraph.properties}
scriptEngines:
  gremlin-groovy:
    plugins:
      org.apache.tinkerpop.gremlin.jsr223.ScriptFileGremlinPlugin: {files: [@DIRECTORY@/bindings.groovy]}
serializers:
  - {className: org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1, config: {ioRegistries: [org.janusgraph.graphdb.tinkerpop.JanusGraphIoRegistry]}}
grpcServer: {enabled: false}
