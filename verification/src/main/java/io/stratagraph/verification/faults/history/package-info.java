package io.stratagraph.verification.faults.history;
