{{/* Templates that take a list want the top context and a component: coordinator, worker, iceberg or init. */}}

{{- define "tamp.selector" -}}
app.kubernetes.io/name: tamp
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "tamp.domain" -}}
{{ .Release.Name }}-members.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The addresses of the first N members. It takes the top context and N. */}}
{{- define "tamp.members" -}}
{{- $top := first . -}}
{{- range $i := until (int (last .)) -}}
{{ if $i }},{{ end }}{{ $top.Release.Name }}-{{ add1 $i }}.{{ include "tamp.domain" $top }}:7400
{{- end -}}
{{- end }}

{{/* Processes learn the other members from these, so adding one restarts no pod. */}}
{{- define "tamp.seeds" -}}
{{ include "tamp.members" (list . (min 3 .Values.coordinators.replicas)) }}
{{- end }}

{{/* One argument, in which Kubernetes expands no variable. */}}
{{- define "tamp.literal" -}}
{{ . | replace "$" "$$" | toJson }}
{{- end }}

{{- define "tamp.pod" -}}
{{- $top := first . -}}
{{- $own := get (dict "worker" $top.Values.workers "iceberg" $top.Values.iceberg) (last .) | default $top.Values.coordinators -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson $top.Values.imagePullSecrets }}
nodeSelector: {{ toJson $own.nodeSelector }}
tolerations: {{ toJson $own.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
# The members' names are whole, so the search domains would only slow each lookup.
dnsConfig:
  options: [{name: ndots, value: "2"}]
{{- end }}

{{- define "tamp.container" -}}
image: {{ .Values.image | quote }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* What a process needs to use the store. These three take the top context and the component's values. */}}
{{- define "tamp.env" -}}
{{- if (last .).storeSecret }}
- {name: AWS_SHARED_CREDENTIALS_FILE, value: /etc/tamp/store/credentials}
{{- end }}
{{- if (first .).Values.store.caConfigMap }}
- {name: SSL_CERT_FILE, value: /etc/tamp/store-ca/ca.crt}
{{- end }}
{{- range (last .).env }}
- {{ toJson . }}
{{- end }}
{{- end }}

{{- define "tamp.mounts" }}
- {name: tmp, mountPath: /tmp}
{{- if (last .).storeSecret }}
- {name: store, mountPath: /etc/tamp/store, readOnly: true}
{{- end }}
{{- if (first .).Values.store.caConfigMap }}
- {name: store-ca, mountPath: /etc/tamp/store-ca, readOnly: true}
{{- end }}
{{- end }}

{{- define "tamp.volumes" }}
- {name: tmp, emptyDir: {}}
{{- with (last .).storeSecret }}
- {name: store, {{ include "tamp.secret" . }}}
{{- end }}
{{- with (first .).Values.store.caConfigMap }}
- {name: store-ca, configMap: {name: {{ quote . }}}}
{{- end }}
{{- end }}

{{/* The mode is 0440: Tamp refuses a key that every user can read. */}}
{{- define "tamp.secret" -}}
secret: {secretName: {{ quote . }}, defaultMode: 288}
{{- end }}
