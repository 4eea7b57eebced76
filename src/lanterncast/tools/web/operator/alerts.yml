# Prometheus alert rules for a lanterncast run. They assume a scrape every 15 s or more often.
groups:
  - name: lanterncast
    rules:
      - alert: LanterncastGone
        # Whatever the job is called: any target that gave these metrics in the last day.
        expr: up == 0 and on (job, instance) last_over_time(lanterncast_ready[1d])
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The run has ended, or its front port cannot be reached.
      - alert: LanterncastNotReady
        expr: lanterncast_ready == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The run has been starting for five minutes.
      - alert: LanterncastAirStopped
        expr: rate(lanterncast_frames_total[45s]) == 0 and lanterncast_ready == 1
        labels: {severity: critical}
        annotations:
          summary: The air plays no frames, so nobody has video.
      - alert: LanterncastAccessPointsDark
        # Those that the mesh itself gives no path would keep it firing all night.
        expr: lanterncast_access_points_dark - lanterncast_access_points_without_path > 0 and lanterncast_ready == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Access points without video: {{ $value }}. /status says why."
      - alert: LanterncastRoofsSilent
        expr: lanterncast_access_points_unknown > 0 and lanterncast_monitor_up == 1 and lanterncast_ready == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "Access points that may have no video, since their roofs are silent: {{ $value }}."
      - alert: LanterncastGatewayDown
        expr: sum without (state) (lanterncast_gateways{state!="live"}) > 0 and lanterncast_ready == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Gateways that are dead or paused: {{ $value }}."
      - alert: LanterncastHeadEndDown
        expr: lanterncast_head_end_up == 0 and lanterncast_ready == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The head-end is down, so nobody has video.
      - alert: LanterncastNoStandby
        expr: lanterncast_head_ends_down > 0 and lanterncast_head_end_up == 1 and lanterncast_ready == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: One of the two head-ends is down, so the show depends on the other.
      - alert: LanterncastSourceDown
        expr: lanterncast_source_up == 0 and lanterncast_head_end_up == 1 and lanterncast_ready == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The source gives no video, so viewers see a slate or a held picture.
      - alert: LanterncastSourceUnsteady
        expr: changes(lanterncast_source_up[2m]) >= 4 and lanterncast_ready == 1
        labels: {severity: critical}
        annotations:
          summary: The source keeps dropping, so viewers keep seeing a slate or a held picture.
      - alert: LanterncastCableBroken
        expr: lanterncast_cables_broken > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Cables between live nodes that carry nothing: {{ $value }}. /status names them."
      - alert: LanterncastLongRescue
        expr: lanterncast_rescue_running == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: A rescue goes on, so the whole city has only the base layer.
      - alert: LanterncastRelaysMisconfigured
        expr: lanterncast_relays_misconfigured > 0
        labels: {severity: critical}
        annotations:
          summary: "Relays kept silent by another mesh's site configuration: {{ $value }}. /status names them."
      - alert: LanterncastMonitorDown
        expr: lanterncast_monitor_up == 0
        labels: {severity: critical}
        annotations:
          summary: The other metrics are stale, so no other alert can be trusted. The run's log says why.
      - alert: LanterncastRestartLoop
        expr: changes(lanterncast_start_time_seconds[10m]) > 2
        labels: {severity: critical}
        annotations:
          summary: "The run has been started again {{ $value }} times in ten minutes."
      - alert: LanterncastRoleOutOfReach
        expr: lanterncast_roles_out_of_reach > 0 and ignoring (kind) lanterncast_ready == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Roles of the kind {{ $labels.kind }} that do not answer: {{ $value }}."
      - alert: LanterncastNoControllerMajority
        expr: lanterncast_controller_majority == 0 and lanterncast_ready == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The controllers have no majority, so no failure can be repaired.
      - alert: LanterncastStoreWaiting
        expr: lanterncast_store_waiting == 1 and lanterncast_controller_majority == 1 and lanterncast_ready == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The store commits nothing although a majority is up. /status says for whom it waits.
      - alert: LanterncastNoLeader
        # Without a majority or a gateway none can lead, and other alerts say so.
        expr: >-
          sum without (controller) (lanterncast_leader) == 0
          and lanterncast_controller_majority == 1 and lanterncast_store_waiting == 0 and lanterncast_ready == 1
          and ignoring (state) lanterncast_gateways{state="live"} > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No controller leads, so no failure can be repaired.
      - alert: LanterncastPromiseBroken
        expr: lanterncast_promise_broken == 1
        labels: {severity: critical}
        annotations:
          summary: "Promise {{ $labels.promise }} has been broken in this run."
      - alert: LanterncastRecordNotSaved
        expr: lanterncast_record_unsaved == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The record is not being saved, so the audit cannot show these promises kept. /status says why.
      - alert: LanterncastShowNotRecorded
        expr: lanterncast_recordings_unsaved > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: The show is on the air, but is not being recorded. /status says why.
      - alert: LanterncastServerStopped
        expr: lanterncast_servers_stopped > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Viewer servers or front ports that are stopped: {{ $value }}. /status names them."
      - alert: LanterncastServerFull
        expr: lanterncast_servers_full > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Viewer servers that turn viewers away: {{ $value }}. /status says where."
      - alert: LanterncastLinksLossy
        expr: lanterncast_links_worsened > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Links that lose far more than the mesh file says: {{ $value }}. /status names them."
      - alert: LanterncastLineSlow
        expr: lanterncast_lines_slow > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Lines to gateways that are thin or far: {{ $value }}. /status names them."
      - alert: LanterncastControllerDown
        expr: lanterncast_controllers_down > 0 and lanterncast_ready == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Controllers that are dead, paused or isolated: {{ $value }}."
      - alert: LanterncastStoreMemberOut
        expr: lanterncast_store_members_out > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "Live controllers that take no part in the store: {{ $value }}. /status says why."
      - alert: LanterncastSourceFailed
        expr: lanterncast_sources_failed + lanterncast_backup_on_air > 0 and lanterncast_ready == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: A source is down, frozen or unsteady. /status says which, and what is on the air.
      - alert: LanterncastRestarted
        expr: changes(lanterncast_start_time_seconds[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The run has been started again in the last ten minutes.
      - alert: LanterncastPicturesRepeated
        expr: lanterncast_repeats_per_second > 3
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The encoder is short of CPU, so the video jerks.
      - alert: LanterncastNodesFailed
        # This also catches a shard or a node that was restarted between two scrapes.
        expr: increase(lanterncast_node_failures_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Nodes died or hung in the last five minutes (cause: {{ $labels.cause }})."
      - alert: LanterncastSlow
        expr: lanterncast_real_time_factor < 0.95
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The air runs slower than real time, so the video does too.
