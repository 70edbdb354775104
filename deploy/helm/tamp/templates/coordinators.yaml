{{- $own := .Values.coordinators }}
{{- $selector := include "tamp.selector" (list . "coordinator") }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-coordinator
  labels: {{- $selector | nindent 4 }}
  annotations: {{ toJson $own.serviceAccountAnnotations }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-members
  labels: {{- $selector | nindent 4 }}
spec:
  clusterIP: None
  # Members need each other to become ready.
  publishNotReadyAddresses: true
  selector: {{- $selector | nindent 4 }}
  ports: [{name: tls, port: 7400}]
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- $selector | nindent 4 }}
spec:
  selector: {{- $selector | nindent 4 }}
  ports: [{name: tls, port: 7400}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- $selector | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $selector | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- $selector | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-members
  replicas: {{ $own.replicas }}
  ordinals: {start: 1}
  # No member is ready alone. Updates still take one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: {{ $own.minReadySeconds }}
  selector:
    matchLabels: {{- $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- $selector | nindent 8 }}
      annotations: {{ toJson $own.podAnnotations }}
    spec:
      {{- include "tamp.pod" (list . "coordinator") | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}-coordinator
      terminationGracePeriodSeconds: 45
      {{- if $own.spreadOver }}
      topologySpreadConstraints:
        - topologyKey: {{ quote $own.spreadOver }}
          maxSkew: 1
          # With fewer, the loss of one would take a majority.
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- $selector | nindent 14 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $selector | nindent 18 }}
      {{- end }}
      containers:
        - name: coordinator
          {{- include "tamp.container" . | nindent 10 }}
          args:
            - server
            - --name=n$(POD_INDEX)
            - --listen=0.0.0.0:7400
            - --join={{ include "tamp.seeds" . }}
            - --data=/var/lib/tamp/server
            - --marker-dir=/run/tamp
            - --secrets=/etc/tamp/node
            - --log-format=json
            {{- range $own.args }}
            - {{ toJson . }}
            {{- end }}
          env:
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: TAMP_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            {{- include "tamp.env" (list . $own) | indent 12 }}
          ports: [{name: tls, containerPort: 7400}]
          # It allows an hour, since the first start of a new release may convert the data folder.
          startupProbe:
            httpGet: {path: /healthz, port: 7400, scheme: HTTPS}
            periodSeconds: 1
            timeoutSeconds: 5
            failureThreshold: 3600
          livenessProbe:
            httpGet: {path: /healthz, port: 7400, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: 7400, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 2
          resources: {{ toJson $own.resources }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tamp}
            - {name: marker, mountPath: /run/tamp}
            - {name: node, mountPath: /etc/tamp/node, readOnly: true}
            {{- include "tamp.mounts" (list . $own) | indent 12 }}
      volumes:
        # The sync marker must outlast a container, and must not outlast the machine's memory.
        - {name: marker, emptyDir: {medium: Memory, sizeLimit: 16Mi}}
        - {name: node, {{ include "tamp.secret" (print .Release.Name "-node") }}}
        {{- include "tamp.volumes" (list . $own) | indent 8 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $own.storage }}}
