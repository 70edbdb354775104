{{- $own := .Values.iceberg }}
{{- if $own.replicas }}
{{- $selector := include "tamp.selector" (list . "iceberg") }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-iceberg
  labels: {{- $selector | nindent 4 }}
  annotations: {{ toJson $own.serviceAccountAnnotations }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-iceberg
  labels: {{- $selector | nindent 4 }}
spec:
  selector: {{- $selector | nindent 4 }}
  ports: [{name: https, port: 7404}]
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-iceberg
  labels: {{- $selector | nindent 4 }}
spec:
  replicas: {{ $own.replicas }}
  selector:
    matchLabels: {{- $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- $selector | nindent 8 }}
      annotations: {{ toJson $own.podAnnotations }}
    spec:
      {{- include "tamp.pod" (list . "iceberg") | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}-iceberg
      containers:
        - name: iceberg
          {{- include "tamp.container" . | nindent 10 }}
          args:
            - iceberg
            - --listen=0.0.0.0:7404
            - --cluster={{ include "tamp.seeds" . }}
            - --secrets=/etc/tamp/iceberg
            - --ca=/etc/tamp/iceberg/ca.crt
            - --log-format=json
            {{- range $own.args }}
            - {{ toJson . }}
            {{- end }}
          env: {{- include "tamp.env" (list . $own) | indent 12 }}
          ports: [{name: https, containerPort: 7404}]
          readinessProbe:
            httpGet: {path: /healthz, port: 7404, scheme: HTTPS}
            timeoutSeconds: 5
          resources: {{ toJson $own.resources }}
          volumeMounts:
            - {name: iceberg, mountPath: /etc/tamp/iceberg, readOnly: true}
            {{- include "tamp.mounts" (list . $own) | indent 12 }}
      volumes:
        - {name: iceberg, {{ include "tamp.secret" (print .Release.Name "-iceberg") }}}
        {{- include "tamp.volumes" (list . $own) | indent 8 }}
{{- end }}
