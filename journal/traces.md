# Traces with nothing on the wire

A job's life spans a worker and, after the delete delay, whichever coordinator then leads its shard. Both must add to one trace.

| Option | Cost |
| --- | --- |
| Interceptors on gRPC | One call carries hundreds of jobs, and a session lasts for days. The spans would be of the wrong thing. |
| Carry a trace's context in the grant, the result and the log | 25 bytes for each job in replicated state, and a format that depends on a switch |
| **Hash the attempt's token into the trace's ids** | Chosen. A removal already records the token of its commit. |

Sampling goes by the trace's id, so every process picks the same attempts. Two attempts at one job are two traces, which `tamp.table` and `tamp.job` join. The leader's own steps have no spans, since the core has no clock; their times are in the metrics.

When traces are off, a worker has no hook, and a collector looks at its context once in each round. When on, an attempt's three spans take 4.9 to 5.7 µs, before encoding and sending
(`go test ./internal/telemetry/traces -bench . -count 3`, with a receiver that never answers). The receiver in the tests decodes OTLP with OpenTelemetry's own messages. No tracing server was tried.
