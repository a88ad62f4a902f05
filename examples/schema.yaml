indexes:
  - {label: account, property: email, type: string, unique: true}
  - {label: card, property: fingerprint, type: string, unique: true}
  - {label: card, property: status, type: string}
  - {label: device, property: ip, type: ip}
edge_order:
  - {label: paid, property: created_at}
