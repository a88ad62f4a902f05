indexes:
  - {label: account, property: email, type: string, unique: true}
  - {label: account, property: phone, type: string}
  - {label: account, property: last_payment_at, type: long}
  - {label: card, property: fingerprint, type: string, unique: true}
  - {label: card, property: status, type: string}
  - {label: card, property: flagged_at, type: long}
  - {label: device, property: ip_number, type: long}
edge_order:
  - {label: paid, property: created_at}
