// Package kube installs the Helm chart on a real Kubernetes control plane, and runs its pods as processes.
// Its tests have the tag "kubernetes", and need root on Linux. Run them with .ci/run kubernetes.
package kube
