apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: waypoint
spec:
  replicas: 3
  serviceName: peers
  # The first pod is not ready until there are pods in three zones.
  podManagementPolicy: Parallel
  # A rolling update would stop a pod while another is down. ../roll replaces them safely.
  # A new pod replays its journal, since a container's memory ends with it.
  updateStrategy: {type: OnDelete}
  template:
    spec:
      # The links would be variables named WAYPOINT_*, which a node takes for settings.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: waypoint}
      containers:
        - name: waypoint
          image: waypoint
          args:
            - serve
            # A pod that comes back empty in another zone is a new node.
            - --name=$(WAYPOINT_REGION)-$(POD_NAME)-$(POD_ZONE)
            - --zone=$(POD_ZONE)
            - --advertise=$(POD_IP)
            - --listen=:7379
            - --peer-listen=:7380
            - --http-listen=:7381
            - --tls-name=waypoint.$(POD_NAMESPACE).svc
            - --dir=/var/lib/waypoint/node
            - --keys=/etc/waypoint/keys
            - --log-format=json
          envFrom:
            - configMapRef: {name: waypoint}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            # Kubernetes copies this label from the machine, by PodTopologyLabelsAdmission.
            - name: POD_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: clients, containerPort: 7379}
            - {name: peers, containerPort: 7380}
            - {name: https, containerPort: 7381}
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          # The other replicas serve in place of a stalled node, so it gets a minute before it is restarted.
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          # The node takes its memory limit from this one. A CPU limit would pause it.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/waypoint}
            # With no subPath, so that rotated keys arrive.
            - {name: keys, mountPath: /etc/waypoint/keys, readOnly: true}
      volumes:
        - name: keys
          secret: {secretName: waypoint-keys, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 32Gi}
