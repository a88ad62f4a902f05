package io.stratagraph.verification.faults.cluster;
