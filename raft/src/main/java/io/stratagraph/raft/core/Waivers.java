package io.stratagraph.raft.core;

import io.stratagraph.raft.Survivors;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The voters that one replica's unanimous elections do not wait for. A voter that sends messages is always awaited. */
final class Waivers {
    private record Waiver(Survivors survivors, long expiryTick) {}

    private final Set<String> lostVoters = new HashSet<>();
    private final Map<String, Waiver> waivers = new HashMap<>();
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

    void addWaiver(String voter, Survivors survivors) {
        waivers.put(voter, new Waiver(survivors, currentTick + Timing.WAIVER_TICKS));
    }

    boolean isLost(String voter) {
        return lostVoters.contains(voter);
    }

    boolean isSilent(String voter) {
        return currentTick - lastMessageTicks.getOrDefault(voter, 0L) > Timing.SILENT_VOTER_TICKS;
    }

    /** Returns whether a replica in {@code term} may hold an election among {@code incarnations}, without {@code voter}. */
    boolean isWaived(String voter, long term, Map<String, Long> incarnations) {
        Waiver waiver = waivers.get(voter);
        boolean isValid = waiver != null
                && currentTick < waiver.expiryTick()
                && waiver.survivors().equals(new Survivors(term, incarnations));
        return isSilent(voter) && (isValid || isLost(voter));
    }
}
