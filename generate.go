// Package tamp holds the repository's house rules, as tests, and its code generation.
// Programs use the client and worker packages.
package tamp

//go:generate go tool -modfile=tools/go.mod buf generate
//go:generate go tool -modfile=tools/go.mod buf generate --template internal/server/gateway/buf.gen.yaml
