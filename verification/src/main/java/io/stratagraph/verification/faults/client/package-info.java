package io.stratagraph.verification.faults.client;
