apiVersion: v2
name: tamp
description: Tamp's coordinators and compaction workers
type: application
version: 0.1.0
# Members are named by their pods' indexes, which must start at 1.
kubeVersion: ">=1.31.0-0"
