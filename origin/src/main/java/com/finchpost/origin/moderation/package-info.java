/**
 * The unsigned, replicated {@link ModerationTables}: the audit trail, and the removed keys that {@link TakedownGuard}
 * checks puts against.
 */
package com.finchpost.origin.moderation;
