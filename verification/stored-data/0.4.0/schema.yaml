indexes:
  - {label: account, property: email, type: string, unique: true}
  - {label: account, property: number, type: long}
  - {label: account, property: score, type: double}
  - {label: account, property: flagged, type: boolean}
  - {label: account, property: seen, type: datetime}
  - {label: account, property: tag, type: string}
  - {label: device, property: ip, type: ip}
  - {label: address, property: street, type: text}
  - {label: account, properties: [flagged, seen], types: [boolean, datetime]}
  - {label: card, properties: [issuer, serial], types: [string, long], unique: true}
  - {element: edge, label: paid, property: amount, type: double}
  - {element: edge, label: holds, properties: [role, since], types: [string, long]}
edge_order:
  - {label: paid, property: time}
expiry:
  - {element: edge, label: opened, property: at, after: 90d}
  - {element: vertex, label: login, property: last_seen, after: 30d}
change_feed: {retention: 20000d}
