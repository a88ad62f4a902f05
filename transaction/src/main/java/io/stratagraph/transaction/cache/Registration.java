package io.stratagraph.transaction.cache;

/**
 * Tells when the base of a new entry or filter may be read. The stream may lack any write that was locked before the leader knew of it,
 * so all of those must have ended. A timestamp that is obtained afterwards is above their commits.
 */
final class Registration {
    final Subscription subscription;
    final CacheUpdater updater;
    private final long updateNumber;
    private boolean isAcknowledged;
    private long lockTimestamp;

    /** The entry or filter must already be in the cache of {@code updater}. */
    Registration(Subscription subscription, CacheUpdater updater) {
        this.subscription = subscription;
        this.updater = updater;
        this.updateNumber = updater.interest.requestUpdate();
    }

    /** Returns false once the stream has restarted. */
    boolean isValid() {
        return updater.equals(subscription.findUpdater());
    }

    /** Returns whether the stream has every write that is locked from the first such result on. Requires {@link #isValid}. */
    boolean pollAcknowledgement() {
        if (!isAcknowledged && updater.interest.isAcknowledged(updateNumber)) {
            isAcknowledged = true;
            lockTimestamp = subscription.getNewestLockTimestamp();
        }
        return isAcknowledged;
    }

    /** Requires {@link #isValid}. */
    boolean isComplete() {
        return pollAcknowledgement() && subscription.hasReleasedLocks(lockTimestamp);
    }
}
