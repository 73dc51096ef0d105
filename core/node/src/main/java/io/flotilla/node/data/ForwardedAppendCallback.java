package io.flotilla.node.data;

import io.flotilla.common.log.LogService;

/** Marks an append of a {@link ForwardingAppender}, which no later append may overtake. */
interface ForwardedAppendCallback extends LogService.AppendCallback {}
