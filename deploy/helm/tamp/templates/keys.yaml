{{- if .Values.keys.generate }}
{{- $name := .Release.Name }}
{{- $namespace := .Release.Namespace }}
{{- if not (or (lookup "v1" "ServiceAccount" $namespace "default") (lookup "v1" "Namespace" "" "kube-system")) }}
{{- fail "Helm cannot read the cluster here, so it would make new keys each time. Use helm install, or set keys.generate=false and make the Secrets as deploy/helm/README.md describes." }}
{{- end }}

{{- /* What an earlier install made is kept. Only the certificate that clients see is issued anew. */}}
{{- $root := (lookup "v1" "Secret" $namespace (print $name "-root")).data | default dict }}
{{- if not (hasKey $root "ca.crt") }}
{{- $made := genCAWithKey (print "Tamp authority " (randAlphaNum 8)) 3650 (genPrivateKey "ecdsa") }}
{{- $root = merge $root (dict "ca.crt" (b64enc $made.Cert) "ca.key" (b64enc $made.Key)) }}
{{- end }}
{{- $root = merge $root (dict "credential" (print "tamp_" (randBytes 32 | sha256sum) | b64enc) "seed" (randBytes 32)) }}

{{- $node := (lookup "v1" "Secret" $namespace (print $name "-node")).data | default dict }}
{{- if not (hasKey $node "member.crt") }}
{{- $made := genSelfSignedCertWithKey (print "Tamp member " (randAlphaNum 8)) nil (list "member.tamp.invalid") 3650 (genPrivateKey "ecdsa") }}
{{- $node = merge $node (dict "member.crt" (b64enc $made.Cert) "member.key" (b64enc $made.Key)) }}
{{- end }}
{{- $service := print $name "." $namespace }}
{{- $hosts := list (print "*." (include "tamp.domain" .)) $name $service (print $service ".svc") (print $service ".svc." .Values.clusterDomain) "localhost" }}
{{- $authority := buildCustomCert (get $root "ca.crt") (get $root "ca.key") }}
{{- $served := genSignedCertWithKey "Tamp server" (list "127.0.0.1") (concat $hosts .Values.keys.hosts) 825 $authority (genPrivateKey "ecdsa") }}
{{- $digest := get $root "credential" | b64dec | trim | sha256sum }}
{{- $node = merge (dict "tls.crt" (b64enc $served.Cert) "tls.key" (b64enc $served.Key) "root.sha256" (b64enc $digest)) $node }}

{{- $secrets := dict "root" $root "node" $node }}
{{- range $use, $holder := dict "worker" .Values.keys.workerCredential "metrics" .Values.keys.metricsCredential }}
{{- /* The cluster ties a name to one secret for good, so a name must always give the same. */}}
{{- $text := print "tamp_" (print $holder " " (get $root "seed") | sha256sum) | b64enc }}
{{- $_ := set $secrets $use (dict "credential" $text "ca.crt" (get $root "ca.crt")) }}
{{- end }}

{{- if .Values.iceberg.replicas }}
{{- $catalog := print $name "-iceberg." $namespace }}
{{- $names := list (print $name "-iceberg") $catalog (print $catalog ".svc") (print $catalog ".svc." .Values.clusterDomain) "localhost" }}
{{- $own := genSignedCertWithKey "Tamp Iceberg catalog" (list "127.0.0.1") (concat $names .Values.iceberg.hosts) 825 $authority (genPrivateKey "ecdsa") }}
{{- $_ := set $secrets "iceberg" (dict "tls.crt" (b64enc $own.Cert) "tls.key" (b64enc $own.Key) "ca.crt" (get $root "ca.crt")) }}
{{- end }}

{{- range $use, $data := $secrets }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ $name }}-{{ $use }}
  labels: {{- include "tamp.selector" (list $ "keys") | nindent 4 }}
  # The disks outlast an uninstall, so the keys that open them must too.
  annotations: {helm.sh/resource-policy: keep}
data: {{ toJson $data }}
{{- end }}
{{- end }}
