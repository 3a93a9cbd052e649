# Usage: docs/containers.md. It needs the Secret `stagewire`, and the image of the Dockerfile.
apiVersion: v1
kind: ConfigMap
metadata: {name: stagewire}
data:
  config.toml: |
    [model]
    backend = "synthetic"
    stage_count = 8
---
# Gives each entry node a name for clients, and all of them one name as a seed.
apiVersion: v1
kind: Service
metadata: {name: stagewire-entry}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: stagewire, role: entry}
  ports:
    - {name: http, port: 8000}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: stagewire-entry}
spec:
  serviceName: stagewire-entry
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 30 # A restarted store rejoins its groups before the next one stops.
  selector:
    matchLabels: {app: stagewire, role: entry}
  template:
    metadata:
      labels: {app: stagewire, role: entry}
    spec:
      terminationGracePeriodSeconds: 30 # SIGTERM starts a drain, which ends within 25 s.
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity: # Two stores on one machine fail together.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: stagewire, role: entry}
      containers:
        - name: entry
          image: stagewire:local
          args: [entry]
          env:
            - {name: STAGEWIRE_SEEDS, value: "stagewire-entry:7000"}
            - {name: STAGEWIRE_CONFIG, value: /etc/stagewire/config/config.toml}
            - {name: STAGEWIRE_CLUSTER_KEY_FILE, value: /etc/stagewire/secrets/cluster.key}
            - {name: STAGEWIRE_API_KEYS_FILE, value: /etc/stagewire/secrets/api.keys}
          # /health also fails while no pipeline is ready, when requests can still be read and resumed.
          startupProbe: {httpGet: {path: /live, port: 8000}, periodSeconds: 2, failureThreshold: 900}
          readinessProbe: {httpGet: {path: /live, port: 8000}, periodSeconds: 2, timeoutSeconds: 5}
          livenessProbe: {httpGet: {path: /live, port: 9400}, timeoutSeconds: 10, failureThreshold: 6}
          resources:
            requests: {cpu: "2", memory: 1Gi}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: config, mountPath: /etc/stagewire/config, readOnly: true}
            - {name: secrets, mountPath: /etc/stagewire/secrets, readOnly: true}
            - {name: data, mountPath: /var/lib/stagewire}
      volumes:
        - {name: config, configMap: {name: stagewire}}
        - {name: secrets, secret: {secretName: stagewire}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: stagewire-entry}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: stagewire, role: entry}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: stagewire-stage}
spec:
  replicas: 17 # Two pipelines and a spare.
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0} # The replacement starts first.
  selector:
    matchLabels: {app: stagewire, role: stage}
  template:
    metadata:
      labels: {app: stagewire, role: stage}
    spec:
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true}
      containers:
        - name: stage
          image: stagewire:local
          args: [stage]
          env:
            - {name: STAGEWIRE_SEEDS, value: "stagewire-entry:7000"}
            - {name: STAGEWIRE_CONFIG, value: /etc/stagewire/config/config.toml}
            - {name: STAGEWIRE_CLUSTER_KEY_FILE, value: /etc/stagewire/secrets/cluster.key}
          startupProbe: {httpGet: {path: /live, port: 9400}, periodSeconds: 2, failureThreshold: 900}
          readinessProbe: {httpGet: {path: /health, port: 9400}, periodSeconds: 2, timeoutSeconds: 5}
          livenessProbe: {httpGet: {path: /live, port: 9400}, timeoutSeconds: 10, failureThreshold: 6}
          resources: # The KV budget follows from the memory limit.
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: config, mountPath: /etc/stagewire/config, readOnly: true}
            - {name: secrets, mountPath: /etc/stagewire/secrets, readOnly: true}
      volumes:
        - {name: config, configMap: {name: stagewire}}
        - name: secrets
          secret:
            secretName: stagewire
            items: [{key: cluster.key, path: cluster.key}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: stagewire-stage}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: stagewire, role: stage}
