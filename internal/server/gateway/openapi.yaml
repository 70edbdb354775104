openapiOptions:
  file:
    - file: proto/tamp/v1/tamp.proto
      option:
        info:
          title: Tamp
          version: v1
