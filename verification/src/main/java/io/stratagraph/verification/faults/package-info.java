package io.stratagraph.verification.faults;
