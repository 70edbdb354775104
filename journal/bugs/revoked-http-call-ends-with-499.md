# An open HTTP call of a revoked credential ended with 499

**Found** by a model that revoked credentials on real processes.

**Cause.** Both the page and the gRPC call behind it watched the credential. The page's context ended first, so the gateway reported a cancellation.

**Fix.** Only the gRPC server ends such a call, and its reason gives 401. There is no cost.

**Test.** `TestAnOpenHTTPCallOfARevokedCredentialEndsWith401`.
