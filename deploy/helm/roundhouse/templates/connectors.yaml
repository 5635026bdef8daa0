{{- range $name, $connector := .Values.connectors }}
{{- /* The folder of its file of rejects, which must outlive the pod: nothing else has a trace of those records. */}}
{{- $rejects := regexFind " --rejects[ =][^ ]+" (join " " $connector.args) | trimPrefix " --rejects" | trimAll " =" }}
{{- $folder := ternary "" (dir $rejects) (or (empty $rejects) (hasPrefix "/dev/" $rejects)) }}
{{- if and $folder (or (not (isAbs $folder)) (eq $folder "/")) }}
{{- fail "give --rejects a path in a folder, such as /rejects/offers.jsonl" }}
{{- end }}
{{- if $folder }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $.Release.Name }}-{{ $name }}-rejects
  labels: {{- include "roundhouse.labels" $ | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  accessModes: [ReadWriteOnce]
  {{- with $.Values.volume.storageClass }}
  storageClassName: {{ . }}
  {{- end }}
  resources:
    requests: {storage: 1Gi}
{{- end }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "roundhouse.labels" $ | nindent 4 }}
spec:
  # A second one would be safe, but the two would keep taking over from each other.
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels:
      {{- include "roundhouse.labels" $ | nindent 6 }}
      roundhouse/connector: {{ $name }}
  template:
    metadata:
      labels:
        {{- include "roundhouse.labels" $ | nindent 8 }}
        roundhouse/connector: {{ $name }}
    spec:
      {{- include "roundhouse.pod" $ | nindent 6 }}
      containers:
        - name: connector
          {{- include "roundhouse.container" $ | nindent 10 }}
          args: {{ concat (list "connect") (toStrings $connector.args) (list "--metrics" "0.0.0.0:9400") | toJson }}
          env:
            - {name: ROUNDHOUSE_GATEWAYS, value: "{{ $.Release.Name }}.{{ $.Release.Namespace }}.svc:7400"}
            {{- with $.Values.keysSecret }}
            - {name: ROUNDHOUSE_CA_FILE, value: /etc/roundhouse-keys/ca.pem}
            - name: ROUNDHOUSE_TOKEN
              valueFrom:
                secretKeyRef: {name: {{ . }}, key: {{ ternary "read" "write" (hasPrefix "to-" (first $connector.args)) }}.token}
            {{- end }}
          {{- with $connector.secret }}
          envFrom: [{secretRef: {name: {{ . }}}}]
          {{- end }}
          ports:
            - {name: metrics, containerPort: 9400}
          livenessProbe:
            httpGet: {path: /metrics, port: metrics}
          resources:
            requests: {cpu: 250m, memory: 256Mi}
          volumeMounts:
            {{- if ne $folder "/tmp" }}
            - {name: scratch, mountPath: /tmp}
            {{- end }}
            {{- with $folder }}
            - {name: rejects, mountPath: {{ quote . }}}
            {{- end }}
            {{- if $.Values.keysSecret }}
            - {name: keys, mountPath: /etc/roundhouse-keys, readOnly: true}
            {{- end }}
            {{- if $connector.secret }}
            - {name: secret, mountPath: /etc/connector, readOnly: true}
            {{- end }}
      volumes:
        - {name: scratch, emptyDir: {}}
        {{- if $folder }}
        - {name: rejects, persistentVolumeClaim: {claimName: {{ $.Release.Name }}-{{ $name }}-rejects}}
        {{- end }}
        {{- with $.Values.keysSecret }}
        - {name: keys, secret: {secretName: {{ . }}, items: [{key: ca.pem, path: ca.pem}]}}
        {{- end }}
        {{- with $connector.secret }}
        - {name: secret, secret: {secretName: {{ . }}, defaultMode: 288}}  # 0440
        {{- end }}
{{- end }}
