indexes:
  - {label: event, property: at, type: datetime}
  - {label: slot, property: at, type: datetime, unique: true}
  - {label: sensor, property: reading, type: double}
  - {label: ledger, property: balance, type: double, unique: true}
  - {label: counter, property: count, type: long, unique: true}
  - {label: device, property: ip, type: ip, unique: true}
  - {label: address, property: street, type: text}
edge_order:
  - {label: paid, property: at}
  - {label: rated, property: score}
