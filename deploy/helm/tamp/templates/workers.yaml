{{- $own := .Values.workers }}
{{- $selector := include "tamp.selector" (list . "worker") }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-worker
  labels: {{- $selector | nindent 4 }}
  annotations: {{ toJson $own.serviceAccountAnnotations }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-worker
  labels: {{- $selector | nindent 4 }}
spec:
  {{- if not $own.autoscaling.enabled }}
  replicas: {{ $own.replicas }}
  {{- end }}
  selector:
    matchLabels: {{- $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- $selector | nindent 8 }}
      # A worker reads its credential once, so a new one must replace the pods.
      annotations: {{ merge (dict "tamp/credential" .Values.keys.workerCredential) $own.podAnnotations | toJson }}
    spec:
      {{- include "tamp.pod" (list . "worker") | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}-worker
      terminationGracePeriodSeconds: {{ add $own.graceSeconds 15 }}
      {{- with .Values.coordinators.spreadOver }}
      topologySpreadConstraints:
        - topologyKey: {{ quote . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $selector | nindent 14 }}
      {{- end }}
      containers:
        - name: worker
          {{- include "tamp.container" . | nindent 10 }}
          args:
            - worker
            - --name=$(POD_NAME)
            - --cluster={{ include "tamp.seeds" . }}
            - --credential=/etc/tamp/worker/credential
            - --ca=/etc/tamp/worker/ca.crt
            - --slots={{ $own.slots }}
            - --grace={{ $own.graceSeconds }}s
            - --metrics-listen=:7410
            - --log-format=json
            {{- range $own.args }}
            - {{ toJson . }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- include "tamp.env" (list . $own) | indent 12 }}
          ports: [{name: metrics, containerPort: 7410}]
          readinessProbe:
            httpGet: {path: /metrics, port: 7410}
            timeoutSeconds: 5
          resources: {{ toJson $own.resources }}
          volumeMounts:
            - {name: worker, mountPath: /etc/tamp/worker, readOnly: true}
            {{- include "tamp.mounts" (list . $own) | indent 12 }}
      volumes:
        - {name: worker, {{ include "tamp.secret" (print .Release.Name "-worker") }}}
        {{- include "tamp.volumes" (list . $own) | indent 8 }}
{{- if $own.autoscaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ .Release.Name }}-worker
  labels: {{- $selector | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ .Release.Name }}-worker}
  minReplicas: {{ max 1 $own.replicas }}
  maxReplicas: {{ $own.autoscaling.maxReplicas }}
  metrics:
    - type: External
      external:
        metric:
          name: {{ quote $own.autoscaling.metric }}
          selector:
            matchLabels: {{ toJson $own.autoscaling.matchLabels }}
        target: {type: AverageValue, averageValue: {{ quote $own.slots }}}
{{- end }}
