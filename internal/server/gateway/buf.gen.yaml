version: v2
inputs:
  - directory: .
    paths: [proto/tamp/v1]
plugins:
  - local: [go, tool, protoc-gen-grpc-gateway]
    out: internal/server/gateway/routes
    opt:
      - standalone=true
      - omit_package_doc=true
      - grpc_api_configuration=internal/server/gateway/routes.yaml
      - module=github.com/quarrystone/tamp/proto/tamp/v1
  - local: [go, tool, protoc-gen-openapiv2]
    out: docs
    opt:
      - grpc_api_configuration=internal/server/gateway/routes.yaml
      - openapi_configuration=internal/server/gateway/openapi.yaml
      - allow_merge=true
      - merge_file_name=api
      - json_names_for_fields=false
      - simple_operation_ids=true
      - openapi_naming_strategy=simple
