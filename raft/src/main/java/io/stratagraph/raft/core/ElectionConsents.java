package io.stratagraph.raft.core;

import io.stratagraph.raft.Survivors;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The voters that one replica's unanimous elections do not wait for. A voter that sends messages is always awaited. */
final class ElectionConsents {
    private record ElectionConsent(Survivors survivors, long expiryTick) {}

    private final Set<String> lostVoters = new HashSet<>();
    private final Map<String, ElectionConsent> consents = new HashMap<>();
    private final Map<String, Long> lastMessageTicks = new HashMap<>();
    private long currentTick;

    void tick() {
        currentTick++;
    }

    void recordMessage(String sender) {
        lastMessageTicks.put(sender, currentTick);
    }

    void declareLost(String voter) {
        lostVoters.add(voter);
    }

    void addConsent(String voter, Survivors survivors) {
        consents.put(voter, new ElectionConsent(survivors, currentTick + Timing.CONSENT_TICKS));
    }

    boolean isLost(String voter) {
        return lostVoters.contains(voter);
    }

    boolean isSilent(String voter) {
        return currentTick - lastMessageTicks.getOrDefault(voter, 0L) > Timing.SILENT_VOTER_TICKS;
    }

    /** Returns whether a replica in {@code term} may hold an election among {@code incarnations}, without {@code voter}. */
    boolean mayOmit(String voter, long term, Map<String, Long> incarnations) {
        ElectionConsent consent = consents.get(voter);
        boolean isValid = consent != null
                && currentTick < consent.expiryTick()
                && consent.survivors().equals(new Survivors(term, incarnations));
        return isSilent(voter) && (isValid || isLost(voter));
    }
}
