{{- define "tamp.initContainer" }}
{{- include "tamp.container" . }}
env:
  - {name: TAMP_CLUSTER, value: {{ include "tamp.seeds" . | quote }}}
  - {name: TAMP_CREDENTIAL, value: /etc/tamp/root/credential}
  - {name: TAMP_CA, value: /etc/tamp/root/ca.crt}
resources:
  requests: {cpu: 50m, memory: 128Mi}
  limits: {memory: 256Mi}
volumeMounts:
  {{- range list "root" "worker" "metrics" }}
  - {name: {{ . }}, mountPath: /etc/tamp/{{ . }}, readOnly: true}
  {{- end }}
{{- end }}

{{- define "tamp.initPod" }}
{{- include "tamp.pod" (list . "init") }}
restartPolicy: Never
initContainers:
  - name: init
    {{- include "tamp.initContainer" . | nindent 4 }}
    args:
      - init
      - {{ include "tamp.members" (list . .Values.coordinators.replicas) | quote }}
      {{- range $flag, $key := dict "store-endpoint" "endpoint" "store-region" "region" "bucket" "bucket" "root" "root" }}
      {{- with get $.Values.store $key }}
      - {{ include "tamp.literal" (print "--" $flag "=" .) }}
      {{- end }}
      {{- end }}
      {{- if and .Values.init.restore .Release.IsInstall }}
      - {{ include "tamp.literal" (print "--restore=" .Values.init.restore) }}
      {{- else }}
      - --once
      - --timeout=15m
      {{- end }}
      {{- if or .Release.IsInstall (not .Values.init.restore) }}
      {{- range .Values.init.args }}
      - {{ toJson . }}
      {{- end }}
      {{- end }}
containers:
  - name: worker-credential
    {{- include "tamp.initContainer" . | nindent 4 }}
    args: [credential, create, --role=worker, --from=/etc/tamp/worker/credential, --, {{ include "tamp.literal" .Values.keys.workerCredential }}]
  - name: metrics-credential
    {{- include "tamp.initContainer" . | nindent 4 }}
    args: [credential, create, --role=reader, --from=/etc/tamp/metrics/credential, --, {{ include "tamp.literal" .Values.keys.metricsCredential }}]
volumes:
  {{- range list "root" "worker" "metrics" }}
  - {name: {{ . }}, {{ include "tamp.secret" (print $.Release.Name "-" .) }}}
  {{- end }}
{{- end }}

{{- $pod := include "tamp.initPod" . }}
# This is no hook, since "helm install --wait" runs those only once the coordinators are ready, and they need it for that.
apiVersion: batch/v1
kind: Job
metadata:
  # A Job cannot be changed, so other values make another.
  name: {{ .Release.Name }}-init-{{ sha256sum $pod | trunc 6 }}
  labels: {{- include "tamp.selector" (list . "init") | nindent 4 }}
spec:
  backoffLimit: 10
  template:
    metadata:
      labels: {{- include "tamp.selector" (list . "init") | nindent 8 }}
    spec: {{- $pod | nindent 6 }}
