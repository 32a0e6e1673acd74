repo:
  namespace: nudge
  api: v2.0
