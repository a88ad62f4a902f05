package io.stratagraph.bench.data;

/** The property keys of the fraud graph. Times are milliseconds since the Unix epoch. */
public final class PropertyKeys {
    public static final String EMAIL = "email";
    public static final String PHONE = "phone";
    public static final String LAST_PAYMENT_AT = "last_payment_at";
    public static final String RISK_SCORE = "risk_score";
    public static final String FLAGGED = "flagged";
    public static final String FINGERPRINT = "fingerprint";
    public static final String STATUS = "status";
    public static final String FLAGGED_AT = "flagged_at";
    public static final String IP_NUMBER = "ip_number";
    public static final String POSTAL_CODE = "postal_code";
    public static final String AMOUNT = "amount";
    public static final String CREATED_AT = "created_at";

    private PropertyKeys() {}
}
